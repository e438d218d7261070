package dev.coppice.protocol.status;

import dev.coppice.protocol.schema.Added;
import java.util.List;

/**
 * One node's input to the {@link ClusterHealth}. Rates are per second, over the last 3 s.
 *
 * @param certificateExpiryMillis when the node's or the CA's certificate expires; 0 without TLS
 * @param offeredRate the queries that clients announced, including those that wait there
 * @param answeredRate the queries that the node did not refuse
 * @param congestedRate the queries that it refused, or answered with a mark of congestion
 * @param failedRate the queries and write requests that failed on the node
 * @param httpFailedRate the HTTP requests for data that got status 429 or 5xx
 * @param outages the node's groups that wait for another node after a restart
 * @param isDiskStalled the disk hangs, fails, is full or is too slow, so the node stores no writes
 * @param hasDivergedData the node has set aside data that may hold writes which the cluster lacks
 * @param siblingAddresses the nodes that it refuses, because two repairs have evicted each other
 * @param failures what clients have reported to the node in the last five minutes
 * @param isSlow the node answers late although it is not busy
 * @param isAvoided it is slow, or does not take its full load yet after a start or a pause
 * @param isPurgeOverdue its files may hold vectors that were removed over 48 hours ago
 * @param blockedGroupIds the groups that it leads whose uncommitted membership needs a stalled disk
 */
public record NodeHealth(
    long freeDiskBytes,
    long certificateExpiryMillis,
    double offeredRate,
    double answeredRate,
    double congestedRate,
    double failedRate,
    double httpFailedRate,
    List<Outage> outages,
    @Added boolean isDiskStalled,
    @Added boolean hasDivergedData,
    @Added List<String> siblingAddresses,
    @Added List<FailureCount> failures,
    @Added boolean isSlow,
    @Added boolean isAvoided,
    @Added boolean isPurgeOverdue,
    @Added long[] blockedGroupIds) {
  /** Describes a node with none of the added conditions. */
  public NodeHealth(
      long freeDiskBytes,
      long certificateExpiryMillis,
      double offeredRate,
      double answeredRate,
      double congestedRate,
      double failedRate,
      double httpFailedRate,
      List<Outage> outages) {
    this(
        freeDiskBytes,
        certificateExpiryMillis,
        offeredRate,
        answeredRate,
        congestedRate,
        failedRate,
        httpFailedRate,
        outages,
        false,
        false,
        List.of(),
        List.of(),
        false,
        false,
        false,
        new long[0]);
  }

  /** Returns the part that 0.6.0 can decode within a status. */
  public NodeHealth withoutAddedComponents() {
    return new NodeHealth(
        freeDiskBytes,
        certificateExpiryMillis,
        offeredRate,
        answeredRate,
        congestedRate,
        failedRate,
        httpFailedRate,
        outages,
        isDiskStalled,
        hasDivergedData,
        List.of(),
        List.of(),
        false,
        false,
        false,
        new long[0]);
  }

  /** A group that waits for the replicas on {@code awaitedNodeIds}. */
  public record Outage(long groupId, long[] awaitedNodeIds) {}
}
