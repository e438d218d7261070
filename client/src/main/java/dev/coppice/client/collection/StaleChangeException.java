package dev.coppice.client.collection;

import dev.coppice.protocol.message.CoppiceException;
import dev.coppice.protocol.message.ErrorCode;

/** A change of the catalog was not applied, because it could have followed a later one. */
public final class StaleChangeException extends CoppiceException {
  private static final long serialVersionUID = 1;

  private final long currentVersion;

  public StaleChangeException(String name, long currentVersion) {
    super(
        ErrorCode.UNAVAILABLE,
        "the change of name=%s was not applied, because another change of that name may have started later; repeat the request"
            .formatted(name));
    this.currentVersion = currentVersion;
  }

  /** Returns the version by whose echo a remote caller shows that it still waits. */
  public long getCurrentVersion() {
    return currentVersion;
  }
}
