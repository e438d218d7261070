package dev.coppice.client.collection;

import dev.coppice.protocol.cluster.CollectionRecord;
import java.util.function.BooleanSupplier;

/**
 * The party that waits for a change of the catalog. The change never follows another that started
 * after the last instant at which its caller is known to have waited.
 *
 * @param startVersion that of a {@link StaleChangeException} of the same change, or 0
 * @param provenVersion a version that the directory had while the caller waited
 * @param isWaiting whether the caller certainly waits now, which proves the current version
 */
public record CatalogCaller(long startVersion, long provenVersion, BooleanSupplier isWaiting) {
  /** A caller that waits until the change's future completes. */
  public static final CatalogCaller WAITING = new CatalogCaller(0, 0, () -> true);

  /** A remote caller that has echoed no version, so that its request can be of any age. */
  public static final CatalogCaller UNPROVEN =
      new CatalogCaller(0, CollectionRecord.IMPLICIT_VERSION, () -> false);

  /**
   * The same, but even the first change of a name needs an echo. So a request whose response is
   * lost has either had no effect, or has a start version by which its repetition recognizes that.
   */
  public static final CatalogCaller ECHO_REQUIRED = new CatalogCaller(0, -1, () -> false);

  /** Returns a remote caller that has echoed {@link StaleChangeException#getCurrentVersion}. */
  public static CatalogCaller createEchoed(long version) {
    return version == 0 ? UNPROVEN : new CatalogCaller(version, version, () -> false);
  }
}
