package dev.coppice.repair.eviction;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.coppice.protocol.cluster.CollectionSpec;
import dev.coppice.protocol.cluster.Fact.NodeRecord;
import dev.coppice.protocol.cluster.Fact.Placement;
import dev.coppice.protocol.cluster.Fact.Recovery;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.protocol.message.ClientMessage.ErrorReply;
import dev.coppice.protocol.message.ErrorCode;
import dev.coppice.protocol.message.Limits;
import dev.coppice.protocol.message.LookupMessage.GetRequest;
import dev.coppice.protocol.message.LookupMessage.ShardLookup;
import dev.coppice.protocol.message.Message;
import dev.coppice.protocol.message.WriteMessage.WriteReply;
import dev.coppice.protocol.message.WriteMessage.WriteRequest;
import dev.coppice.protocol.rpc.ClusterMap;
import dev.coppice.server.message.CellWriteMessage.CellWrite;
import dev.coppice.server.message.HandoffAttempt;
import dev.coppice.server.message.HandoffMessage.HandoffActivate;
import dev.coppice.server.message.HandoffMessage.HandoffReply;
import dev.coppice.server.message.HandoffMessage.HandoffStage;
import dev.coppice.server.message.HandoffMessage.HandoffStatus;
import dev.coppice.server.message.MembershipMessage.NodeReport;
import dev.coppice.server.message.RepairMessage.RecoveryRequest;
import dev.coppice.server.runtime.NodeContext;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Refuses the requests that would undo a repair. It decides from the node's map, which every node
 * that is not evicted has made durable before the repair reads or creates any state.
 */
public final class RepairFence {
  /** The donor in the handoffs that fill rebuilt cells. Their labels follow it. */
  public static final long DONOR_LABEL = 1_000_000_000;

  /** Twice the longest request timeout, after which no attempt of an earlier write is retried. */
  public static final long READ_ONLY_NANOS = MILLISECONDS.toNanos(2L * Limits.MAX_TIMEOUT_MILLIS);

  private static final Logger LOGGER = LoggerFactory.getLogger(RepairFence.class);
  private static final long WARNING_NANOS = MINUTES.toNanos(5);
  private static final int READ_ONLY_INTERVAL_COUNT = 8;
  private static final long INTERVAL_NANOS = READ_ONLY_NANOS / READ_ONLY_INTERVAL_COUNT;

  private final NodeContext context;
  private final ClusterMap map;
  private long observedVersion;
  private long observedSinceNanos;

  /** That of the latest repair which this node took part in, or knew at its start. */
  private long memberVersion;

  /**
   * Whether the node has been a member outside a repair. One that has just joined can be unknown to
   * a repair too, but has neither data nor facts of its own.
   */
  private boolean isEstablished;

  RepairFence(NodeContext context) {
    this.context = context;
    map = context.map();
    memberVersion = map.getRecovery().version();
    isEstablished = !map.getRecovery().isRunning() && isRegistered();
  }

  /** The same for a request that names no collection. */
  @Nullable Message findRefusal(Message message) {
    return findRefusal(message, CollectionSpec.DEFAULT_ID);
  }

  /** Returns the reply that refuses {@code message}, or null if it may proceed. */
  @Nullable Message findRefusal(Message message, int collectionId) {
    Recovery recovery = map.getRecovery();
    if (recovery.version() == 0) {
      return null;
    }
    return switch (message) {
      case RecoveryRequest request
          when request.recoveryVersion() != 0 && isSuperseded(request.recoveryVersion()) ->
          new ErrorReply(
              ErrorCode.INVALID_ARGUMENT,
              "another recovery has started: recoveryVersion=%d is superseded by %d"
                  .formatted(request.recoveryVersion(), recovery.version()));
      case CellWrite write when write.recoveryVersion() < recovery.version() ->
          new ErrorReply(
              ErrorCode.INVALID_ARGUMENT,
              "the write precedes a step of a recovery: recoveryVersion=%d is less than %d"
                  .formatted(write.recoveryVersion(), recovery.version()));
      case HandoffStage stage -> checkDonor(stage.attempt());
      case HandoffActivate activate -> checkDonor(activate.attempt());
      case NodeReport report
          when isEvicted(report.node().nodeId())
              || isOmitted(recovery, report.node().nodeId(), report.recoveryVersion()) ->
          new ErrorReply(
              ErrorCode.UNAVAILABLE,
              "a recovery has evicted the node at " + report.node().address());
      case GetRequest get ->
          checkReadable(
              map.getCollections().getRecord(collectionId).spec().findShardIndex(get.id()));
      case ShardLookup lookup -> checkReadable(lookup.shardIndex());
      case WriteRequest write -> checkWritable(write);
      default -> null;
    };
  }

  boolean isEvicted(long nodeId) {
    NodeRecord node = map.getNode(nodeId);
    return (node != null && node.isEvicted()) || (nodeId == context.nodeId() && checkOmission());
  }

  /** Returns whether {@code recovery} is news to this node, and went on without {@code nodeId}. */
  boolean isOmitted(Recovery recovery, long nodeId) {
    return isOmitted(recovery, nodeId, memberVersion);
  }

  /** A node that has joined since {@code recovery} has known it from the start. */
  static boolean isOmitted(Recovery recovery, long nodeId, long knownVersion) {
    return RepairVersions.getRunCount(recovery.version()) > RepairVersions.getRunCount(knownVersion)
        && recovery.memberNodeIds().length > 0
        && !LongArrayList.wrap(recovery.memberNodeIds()).contains(nodeId);
  }

  /** Returns whether a repair went on without this node, because no present node knew of it. */
  private boolean checkOmission() {
    Recovery recovery = map.getRecovery();
    if (isEstablished && isOmitted(recovery, context.nodeId())) {
      return true;
    }
    if (recovery.memberNodeIds().length > 0) {
      memberVersion = recovery.version();
    }
    isEstablished = isEstablished || (!recovery.isRunning() && isRegistered());
    return false;
  }

  private boolean isRegistered() {
    NodeRecord node = map.getNode(context.nodeId());
    return node != null
        && (map.isPublished(node)
            || map.getActivePlacements().stream()
                .anyMatch(placement -> placement.hasNode(node.nodeId())));
  }

  /**
   * Counts the read-only period in the fact, so that restarts do not extend it. Every node would
   * write the same fact, so any may be the first.
   */
  void tick() {
    Recovery recovery = map.getRecovery();
    if (recovery.version() != observedVersion) {
      observedVersion = recovery.version();
      observedSinceNanos = context.nanoTime();
    } else if (recovery.isRunning() && context.nanoTime() - observedSinceNanos > WARNING_NANOS) {
      observedSinceNanos = context.nanoTime();
      LOGGER.warn(
          "Cells do not split or merge, because a recovery has not finished. If it was"
              + " interrupted, run 'coppice recover' again.");
    } else if (!recovery.isRunning() && recovery.readOnlyGroupIds().length > 0) {
      countIntervals(recovery);
    }
  }

  private void countIntervals(Recovery recovery) {
    long passedCount = (context.nanoTime() - observedSinceNanos) / INTERVAL_NANOS;
    if (passedCount == 0) {
      return;
    }
    int intervalCount =
        (int)
            Math.min(
                READ_ONLY_INTERVAL_COUNT,
                RepairVersions.getIntervalCount(recovery.version()) + passedCount);
    observedVersion = RepairVersions.withIntervalCount(recovery.version(), intervalCount);
    observedSinceNanos += passedCount * INTERVAL_NANOS;
    map.learnFacts(
        List.of(
            new Recovery(
                observedVersion,
                new long[0],
                intervalCount < READ_ONLY_INTERVAL_COUNT
                    ? recovery.readOnlyGroupIds()
                    : new long[0],
                recovery.memberNodeIds(),
                new long[0])));
  }

  private boolean isSuperseded(long recoveryVersion) {
    return RepairVersions.isSuperseded(recoveryVersion, map.getRecovery().version());
  }

  /** The leaves of a lost donor's sealed handoff may belong to a rebuilt cell by now. */
  private @Nullable Message checkDonor(HandoffAttempt attempt) {
    Placement donor = map.getPlacement(attempt.donorLabel());
    boolean isFenced =
        attempt.donorLabel() == DONOR_LABEL
            ? isSuperseded(attempt.handoffId())
            : donor != null && donor.isRetired();
    return isFenced ? new HandoffReply(HandoffStatus.REFUSED) : null;
  }

  private @Nullable ErrorReply checkReadable(int shardIndex) {
    return map.getRecovery().isRebuilding(Ids.getShardGroupId(shardIndex))
        ? new ErrorReply(
            ErrorCode.UNAVAILABLE,
            "ID shard %d is unavailable until 'coppice recover' has rebuilt it"
                .formatted(shardIndex))
        : null;
  }

  private @Nullable Message checkWritable(WriteRequest write) {
    ErrorReply error = checkReadable(write.shardIndex());
    if (error != null) {
      return new WriteReply(write.ids(), new long[0], error.message());
    }
    if (LongArrayList.wrap(map.getRecovery().readOnlyGroupIds())
        .contains(Ids.getShardGroupId(write.shardIndex()))) {
      String reason =
          "ID shard %d was rebuilt, and refuses writes for %d s, until earlier retries have expired"
              .formatted(write.shardIndex(), NANOSECONDS.toSeconds(READ_ONLY_NANOS));
      return new WriteReply(write.ids(), new long[0], reason);
    }
    return null;
  }
}
