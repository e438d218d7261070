package dev.coppice.server.health;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.coppice.protocol.cluster.Ids;
import dev.coppice.protocol.message.CoppiceException;
import dev.coppice.protocol.message.ErrorCode;
import dev.coppice.raft.state.Configuration;
import dev.coppice.server.message.ReplicationMessage.AvailabilityInquiry;
import dev.coppice.server.message.ReplicationMessage.AvailabilityReply;
import dev.coppice.server.replica.Replica;
import dev.coppice.server.replica.ReplicaSet;
import dev.coppice.server.replica.restart.RecoveryMonitor;
import dev.coppice.server.runtime.NodeContext;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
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

  private final NodeContext context;
  private final ReplicaSet replicas;
  private final RecoveryMonitor recoveryMonitor;
  private int openCheckCount;
  private long permitEndNanos;

  public StopGate(NodeContext context, ReplicaSet replicas, RecoveryMonitor recoveryMonitor) {
    this.context = context;
    this.replicas = replicas;
    this.recoveryMonitor = recoveryMonitor;
    permitEndNanos = context.nanoTime();
  }

  /** Records that the node is about to stop, with or without a permit. */
  public void recordStop() {
    permitEndNanos = context.nanoTime() + SECONDS.toNanos(PERMIT_SECONDS);
  }

  public AvailabilityReply answerInquiry() {
    return new AvailabilityReply(
        context.nodeId(),
        recoveryMonitor.isRecovered()
            && openCheckCount == 0
            && context.nanoTime() - permitEndNanos >= 0);
  }

  /** Fails with {@code UNAVAILABLE} and the cause, unless the node may stop now. */
  public CompletableFuture<@Nullable Void> requestPermit() {
    openCheckCount++;
    var availableNodeIds = new LongOpenHashSet();
    CompletableFuture<?>[] inquiries =
        replicas.getAll().stream()
            .flatMapToLong(this::streamOtherVoters)
            .distinct()
            .mapToObj(nodeId -> askNode(nodeId, availableNodeIds))
            .toArray(CompletableFuture<?>[]::new);
    return CompletableFuture.allOf(inquiries)
        .<@Nullable Void>thenApply(
            _ -> {
              openCheckCount--;
              checkMajorities(availableNodeIds);
              recordStop();
              return null;
            });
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

  private void checkMajorities(LongSet availableNodeIds) {
    for (Replica replica : replicas.getAll()) {
      Configuration configuration = replica.getRaft().getConfiguration();
      if (replica.isReconfiguring() || configuration.voters().length == 0) {
        throw createRefusal(
            "%s is changing its members".formatted(Ids.formatGroup(replica.getGroupId())));
      }
      if (streamOtherVoters(replica).filter(availableNodeIds::contains).count()
          < configuration.getQuorumSize()) {
        List<String> addresses =
            Arrays.stream(configuration.getNominalVoters())
                .filter(
                    memberId ->
                        configuration.isDemoted(memberId)
                            || !availableNodeIds.contains(Ids.getNodeId(memberId)))
                .map(Ids::getNodeId)
                .filter(nodeId -> nodeId != context.nodeId())
                .mapToObj(context.map()::getAddress)
                .filter(Objects::nonNull)
                .toList();
        throw createRefusal(
            "%s would lose its majority; %s"
                .formatted(
                    Ids.formatGroup(replica.getGroupId()),
                    addresses.isEmpty()
                        ? "it has fewer than three voters"
                        : "these voters are absent, recovering or about to stop: "
                            + String.join(", ", addresses)));
      }
    }
  }

  private LongStream streamOtherVoters(Replica replica) {
    return Arrays.stream(replica.getRaft().getConfiguration().voters())
        .map(Ids::getNodeId)
        .filter(nodeId -> nodeId != context.nodeId());
  }

  private static CoppiceException createRefusal(String cause) {
    return new CoppiceException(ErrorCode.UNAVAILABLE, "the node must not stop now: " + cause);
  }
}
