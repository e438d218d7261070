package dev.coppice.client;

/** A request was not started, because its client is closed. */
public final class ClientClosedException extends IllegalStateException {
  private static final long serialVersionUID = 1;

  public ClientClosedException() {
    super("the client is closed");
  }
}
