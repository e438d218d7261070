package dev.coppice.server.replica;

/**
 * A command does not fit the state that it is applied to, which stays unchanged. Its entry is from
 * another history, in which the same terms and indexes belong to other entries.
 */
public final class ForeignEntryException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public ForeignEntryException(String message) {
    super(message);
  }
}
