package dev.coppice.server.health;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.coppice.protocol.cluster.Fact.Placement;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.protocol.message.CoppiceException;
import dev.coppice.protocol.message.ErrorCode;
import dev.coppice.raft.state.Configuration;
import dev.coppice.server.message.ReplicationMessage.AvailabilityInquiry;
import dev.coppice.server.message.ReplicationMessage.AvailabilityReply;
import dev.coppice.server.replica.MemberIds;
import dev.coppice.server.replica.Replica;
import dev.coppice.server.replica.ReplicaSet;
import dev.coppice.server.replica.restart.RecoveryMonitor;
import dev.coppice.server.replica.restart.StopPermit;
import dev.coppice.server.runtime.NodeContext;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether every group keeps a majority if this node stops. The node stops counting for the
 * other nodes' gates before it asks them, so two nodes never both rely on each other.
 */
public final class StopGate {
  /** How long a permit keeps other nodes from counting on this one. */
  public static final int PERMIT_SECONDS = 60;

  private static final long INQUIRY_TIMEOUT_NANOS = SECONDS.toNanos(2);

  /** The nodes of a group's active and demoted voters. */
  private record Voters(long groupId, long[] activeNodeIds, long[] demotedNodeIds) {
    int getQuorumSize() {
      return activeNodeIds.length / 2 + 1;
    }
  }

  private record Link(long fromNodeId, long toNodeId) {}

  private final NodeContext context;
  private final ReplicaSet replicas;
  private final RecoveryMonitor recoveryMonitor;
  private final StopPermit permit;
  private int openCheckCount;

  public StopGate(NodeContext context, ReplicaSet replicas, RecoveryMonitor recoveryMonitor) {
    this.context = context;
    this.replicas = replicas;
    this.recoveryMonitor = recoveryMonitor;
    permit = replicas.getStopPermit();
  }

  /** Records that the node is about to stop, with or without a permit. */
  public void recordStop() {
    permit.holdFor(PERMIT_SECONDS);
  }

  public AvailabilityReply answerInquiry() {
    return new AvailabilityReply(
        context.nodeId(), recoveryMonitor.isRecovered() && openCheckCount == 0 && !permit.isHeld());
  }

  /** Fails with {@code UNAVAILABLE} and the cause, unless the node may stop now. */
  public CompletableFuture<@Nullable Void> requestPermit() {
    openCheckCount++;
    var availableNodeIds = new LongOpenHashSet();
    var workingLinks = new HashSet<Link>();
    CompletableFuture<?>[] inquiries =
        listGroups().stream()
            .flatMapToLong(group -> Arrays.stream(group.activeNodeIds()))
            .filter(nodeId -> nodeId != context.nodeId())
            .distinct()
            .mapToObj(nodeId -> askNode(nodeId, availableNodeIds))
            .toArray(CompletableFuture<?>[]::new);
    return CompletableFuture.allOf(inquiries)
        .thenCompose(_ -> testLinks(availableNodeIds, workingLinks))
        .<@Nullable Void>thenApply(
            _ -> {
              openCheckCount--;
              replicas.getAll().forEach(StopGate::checkMembership);
              listGroups().forEach(group -> checkMajority(group, availableNodeIds, workingLinks));
              recordStop();
              return null;
            });
  }

  /** Includes the groups that the node has agreed to found, and whose creation may still arrive. */
  private List<Voters> listGroups() {
    var groups = new ArrayList<Voters>();
    for (Replica replica : replicas.getAll()) {
      Configuration configuration = replica.getRaft().getConfiguration();
      groups.add(
          new Voters(
              replica.getGroupId(),
              Ids.getNodeIds(configuration.voters()),
              Ids.getNodeIds(configuration.demotedVoters())));
    }
    for (Placement placement :
        replicas.getFounder().listPreparedGroups(SECONDS.toNanos(PERMIT_SECONDS))) {
      groups.add(new Voters(placement.groupId(), placement.voterNodeIds(), new long[0]));
    }
    return groups;
  }

  private CompletableFuture<Boolean> askNode(long nodeId, LongSet availableNodeIds) {
    String address = context.map().getAddress(nodeId);
    if (address == null) {
      return CompletableFuture.completedFuture(false);
    }
    var answer = new CompletableFuture<Boolean>();
    context
        .rpc()
        .call(
            address,
            new AvailabilityInquiry(),
            INQUIRY_TIMEOUT_NANOS,
            reply ->
                answer.complete(
                    reply.equals(new AvailabilityReply(nodeId, /* isAvailable= */ true))
                        && availableNodeIds.add(nodeId)));
    return answer;
  }

  /** Adds the links between available voters of one group to {@code workingLinks} if they work. */
  private CompletableFuture<?> testLinks(LongSet availableNodeIds, Set<Link> workingLinks) {
    var testsByLink = new HashMap<Link, CompletableFuture<Boolean>>();
    for (Voters group : listGroups()) {
      long[] nodeIds = selectAvailableVoters(group, availableNodeIds);
      for (long fromNodeId : nodeIds) {
        for (long toNodeId : MemberIds.remove(nodeIds, fromNodeId)) {
          var link = new Link(fromNodeId, toNodeId);
          var test = new CompletableFuture<Boolean>();
          if (testsByLink.putIfAbsent(link, test) == null) {
            replicas
                .getLinks()
                .checkLink(
                    fromNodeId, toNodeId, isUp -> test.complete(isUp && workingLinks.add(link)));
          }
        }
      }
    }
    return CompletableFuture.allOf(testsByLink.values().toArray(CompletableFuture<?>[]::new));
  }

  /** A learner may become a voter at any time, beside voters that this check has not seen. */
  private static void checkMembership(Replica replica) {
    Configuration configuration = replica.getRaft().getConfiguration();
    long memberId = replica.getRaft().getMemberId();
    if (replica.isReconfiguring()
        || !MemberIds.contains(configuration.getNominalVoters(), memberId)) {
      throw createRefusal(
          "%s is changing its members".formatted(Ids.formatGroup(replica.getGroupId())));
    }
  }

  private void checkMajority(Voters group, LongSet availableNodeIds, Set<Link> workingLinks) {
    long[] nodeIds = selectAvailableVoters(group, availableNodeIds);
    String cause;
    if (nodeIds.length < group.getQuorumSize()) {
      String addresses =
          formatAddresses(
              LongStream.concat(
                  Arrays.stream(group.activeNodeIds())
                      .filter(nodeId -> !availableNodeIds.contains(nodeId)),
                  Arrays.stream(group.demotedNodeIds())));
      cause =
          addresses.isEmpty()
              ? "it has fewer than three voters"
              : "these voters are absent, recovering or about to stop: " + addresses;
    } else if (Arrays.stream(nodeIds)
        .noneMatch(
            leader -> 1 + countLinks(leader, nodeIds, workingLinks) >= group.getQuorumSize())) {
      cause = "links between these voters are cut: " + formatAddresses(Arrays.stream(nodeIds));
    } else {
      return;
    }
    throw createRefusal(
        "%s would lose its majority; %s".formatted(Ids.formatGroup(group.groupId()), cause));
  }

  /** Returns how many of {@code nodeIds} have a link with {@code nodeId} in both directions. */
  private static long countLinks(long nodeId, long[] nodeIds, Set<Link> workingLinks) {
    return Arrays.stream(nodeIds)
        .filter(other -> workingLinks.contains(new Link(nodeId, other)))
        .filter(other -> workingLinks.contains(new Link(other, nodeId)))
        .count();
  }

  private static long[] selectAvailableVoters(Voters group, LongSet availableNodeIds) {
    return Arrays.stream(group.activeNodeIds()).filter(availableNodeIds::contains).toArray();
  }

  private String formatAddresses(LongStream nodeIds) {
    return nodeIds
        .filter(nodeId -> nodeId != context.nodeId())
        .mapToObj(context.map()::getAddress)
        .filter(Objects::nonNull)
        .collect(Collectors.joining(", "));
  }

  private static CoppiceException createRefusal(String cause) {
    return new CoppiceException(ErrorCode.UNAVAILABLE, "the node must not stop now: " + cause);
  }
}
