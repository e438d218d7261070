package dev.coppice.server.replica.restart;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.coppice.protocol.cluster.Fact.Placement;
import dev.coppice.protocol.cluster.FeatureLevel;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.protocol.message.Message;
import dev.coppice.raft.RaftNode;
import dev.coppice.raft.state.LogPosition;
import dev.coppice.server.message.ReplicationMessage.WitnessInquiry;
import dev.coppice.server.message.ReplicationMessage.WitnessReply;
import dev.coppice.server.message.ReplicationMessage.WitnessedCommit;
import dev.coppice.server.replica.Replica;
import dev.coppice.server.replica.ReplicaSet;
import dev.coppice.server.runtime.NodeContext;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Remembers the last commit that each cell has reported to this node's ID shards, and asks other
 * nodes for theirs before a cell's quorum relies on restarted voters. If those have lost a commit
 * together with their machines' commit positions, the cell then waits instead of serving without
 * it.
 */
public final class CommitWitness {
  private static final long TIMEOUT_NANOS = SECONDS.toNanos(1);

  /** A candidate that has not won by then asks again, because another quorum may have committed. */
  private static final long VALIDITY_NANOS = SECONDS.toNanos(5);

  /** Bounds the dials of a node after a power loss of a large cluster. */
  private static final int MAX_WITNESS_COUNT = 64;

  private final ReplicaSet replicas;
  private final NodeContext context;
  private final Long2ObjectMap<LogPosition> positionsByLabel = new Long2ObjectOpenHashMap<>();

  /** The cells of the last inquiry that have had no leader since its start. */
  private final LongSet askedLabels = new LongOpenHashSet();

  /** The cells whose elections wait for an inquiry. */
  private final LongSet waitingLabels = new LongLinkedOpenHashSet();

  private long historyId;
  private int pendingCallCount;
  private long validUntilNanos;

  public CommitWitness(ReplicaSet replicas) {
    this.replicas = replicas;
    context = replicas.context;
  }

  /** Records that the cell has committed the entry at {@code position}. */
  public void recordCommit(long label, LogPosition position) {
    if (position.isAfter(findCommit(label).term(), findCommit(label).index())) {
      positionsByLabel.put(label, position);
    }
  }

  public WitnessReply answerInquiry(WitnessInquiry inquiry) {
    return new WitnessReply(
        Arrays.stream(inquiry.labels())
            .mapToObj(label -> new WitnessedCommit(label, findCommit(label)))
            .filter(commit -> commit.position().index() > 0)
            .toList());
  }

  /** Call it when the map has a new placement. */
  public void recordPlacement(Placement placement) {
    if (placement.isRetired()) {
      positionsByLabel.remove(placement.groupId());
    }
  }

  /** Call it when a local replica learns of a leader, whose commits no earlier inquiry has seen. */
  public void recordLeader(long groupId) {
    askedLabels.remove(groupId);
  }

  /**
   * Returns the last commit of the group that a reachable node knows, or null until they have
   * answered. The replica resumes its pre-vote at that time.
   */
  public @Nullable LogPosition findWitnessedCommit(long groupId) {
    if (!Ids.isCell(groupId) || context.map().getFeatureLevel() < FeatureLevel.VERSIONED_CATALOG) {
      return LogPosition.NONE;
    }
    if (pendingCallCount == 0
        && (context.nanoTime() >= validUntilNanos || !askedLabels.contains(groupId))) {
      startInquiry(groupId);
    }
    if (pendingCallCount == 0) {
      return findCommit(groupId);
    }
    waitingLabels.add(groupId);
    return null;
  }

  /** A repair starts a new history before it lets a cell go on without some of its commits. */
  private LogPosition findCommit(long label) {
    if (historyId != context.map().getHistory().getId()) {
      historyId = context.map().getHistory().getId();
      positionsByLabel.clear();
    }
    return positionsByLabel.getOrDefault(label, LogPosition.NONE);
  }

  /** Asks for all cells without a leader, so that the start of a node needs one inquiry. */
  private void startInquiry(long label) {
    askedLabels.clear();
    askedLabels.add(label);
    replicas.getAll().stream()
        .filter(replica -> Ids.isCell(replica.getGroupId()) && replica.getLeaderNodeId() == 0)
        .forEach(replica -> askedLabels.add(replica.getGroupId()));
    var inquiry = new WitnessInquiry(askedLabels.toLongArray());
    List<String> addresses = chooseWitnesses();
    pendingCallCount = addresses.size();
    validUntilNanos = context.nanoTime() + VALIDITY_NANOS;
    addresses.forEach(
        address -> context.rpc().call(address, inquiry, TIMEOUT_NANOS, this::handleReply));
  }

  /** Returns the voters of the ID shards. One that was unresponsive may be reachable again. */
  private List<String> chooseWitnesses() {
    var addresses =
        new ArrayList<>(
            context.map().getActivePlacements().stream()
                .filter(placement -> Ids.isShard(placement.groupId()))
                .flatMapToLong(placement -> Arrays.stream(placement.voterNodeIds()))
                .distinct()
                .filter(nodeId -> nodeId != context.nodeId())
                .mapToObj(context.map()::getAddress)
                .filter(Objects::nonNull)
                .toList());
    if (addresses.size() <= MAX_WITNESS_COUNT) {
      return addresses;
    }
    Collections.shuffle(addresses, context.scheduler().getRandom());
    long nowNanos = context.nanoTime();
    addresses.sort(
        Comparator.comparing(address -> context.rpc().getPeer(address).isUnresponsive(nowNanos)));
    return addresses.subList(0, MAX_WITNESS_COUNT);
  }

  private void handleReply(Message reply) {
    if (reply instanceof WitnessReply witness) {
      witness.commits().forEach(commit -> recordCommit(commit.label(), commit.position()));
    }
    if (--pendingCallCount > 0) {
      return;
    }
    validUntilNanos = context.nanoTime() + VALIDITY_NANOS;
    for (long label : waitingLabels.toLongArray()) {
      waitingLabels.remove(label);
      Replica replica = replicas.find(label);
      if (replica != null && replica.getLeaderNodeId() == 0) {
        replica.updateRaft(RaftNode::resumePreVote);
      }
    }
  }
}
