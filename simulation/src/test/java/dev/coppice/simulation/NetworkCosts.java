package dev.coppice.simulation;

/**
 * What a {@link MeteredHost} pays for communication.
 *
 * @param socketCallNanos CPU time per turn for each connection that is read, and for each that is
 *     written
 * @param messageNanos CPU time per message, at both ends
 * @param latencyNanos the one-way delay of an idle link
 * @param bytesPerSecond the bandwidth of what a node sends; 0 for no limit and no cost per byte
 * @param syncNanos CPU time per sync of the WAL
 */
record NetworkCosts(
    long socketCallNanos,
    long messageNanos,
    long latencyNanos,
    long bytesPerSecond,
    long syncNanos) {
  /** A tunneled network whose bytes and syncs are free. */
  static final NetworkCosts UNLIMITED_TUNNEL = new NetworkCosts(90_000, 6_000, 1_500_000, 0, 0);

  /** The virtual machines of docs/capacity.md, whose packets pass through a user-space tunnel. */
  static final NetworkCosts TUNNEL =
      new NetworkCosts(120_000, 6_000, 1_500_000, 70_000_000, 100_000);

  /** Ethernet of 10 Gbit/s in one data center. */
  static final NetworkCosts ETHERNET =
      new NetworkCosts(8_000, 3_000, 100_000, 1_250_000_000, 100_000);

  boolean isBandwidthLimited() {
    return bytesPerSecond > 0;
  }
}
