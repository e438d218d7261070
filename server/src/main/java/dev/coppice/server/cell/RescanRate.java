package dev.coppice.server.cell;

/**
 * Decides whether the scans of one copy of a cell should wait for their confirmation. A scan that
 * runs meanwhile answers sooner, but is repeated if a write changes its result, which is common
 * where a hotspot is also written. It affects no answer, so threads may lose each other's updates.
 */
public final class RescanRate {
  /** Above this share of repeated scans, the slowest queries gain nothing by starting early. */
  private static final double MAX_SHARE = 0.08;

  /** One scan in this many starts early anyway, and shows when the writes have ended. */
  private static final int SAMPLE_INTERVAL = 16;

  private static final double SMOOTHING = 1.0 / 64;
  private static final double NEGLIGIBLE_SHARE = 1e-3;

  private volatile double share;
  private int postponedCount;

  /** Records whether a scan that preceded its confirmation had to be repeated. */
  public void recordEarlyScan(boolean isRepeated) {
    double oldShare = share;
    if (isRepeated || oldShare > NEGLIGIBLE_SHARE) {
      share = oldShare + SMOOTHING * ((isRepeated ? 1 : 0) - oldShare);
    }
  }

  public boolean shouldPostponeScan() {
    return share > MAX_SHARE && ++postponedCount % SAMPLE_INTERVAL != 0;
  }
}
