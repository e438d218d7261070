package dev.coppice.server.runtime;

/** The node must not run in its cluster, for a reason that only an operator can remove. */
public final class NodeConflictException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public NodeConflictException(String message) {
    super(message);
  }
}
