package dev.coppice.server.replica.snapshot;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.coppice.protocol.rpc.NoReply;
import dev.coppice.raft.state.LogPosition;
import dev.coppice.server.message.SnapshotMessage.SpoolRenewal;
import dev.coppice.server.message.SnapshotMessage.SpoolReply;
import dev.coppice.server.message.SnapshotMessage.SpoolRequest;
import dev.coppice.server.replica.Replica;
import dev.coppice.server.replica.ReplicaSet;
import dev.coppice.server.runtime.Counters.Counter;
import dev.coppice.server.runtime.NodeContext;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Brings a replica from its last snapshot up to the leader's log, from the {@link LogSpools} of
 * that snapshot's source.
 */
public final class SpoolReader {
  private static final long CALL_TIMEOUT_NANOS = SECONDS.toNanos(6);
  private static final long BACKPRESSURE_POLL_NANOS = MILLISECONDS.toNanos(20);
  private static final long RETRY_DELAY_NANOS = MILLISECONDS.toNanos(200);
  private static final int MAX_FAILURE_COUNT = 3;

  private final ReplicaSet replicas;
  private final NodeContext context;
  private final Replica replica;

  /** Null unless a source may have the entries that follow the replica's commit index. */
  private @Nullable String sourceAddress;

  private boolean isReading;
  private long receivedBytes;
  private long nextRenewalNanos;

  public SpoolReader(ReplicaSet replicas, Replica replica) {
    this.replicas = replicas;
    this.replica = replica;
    context = replicas.context;
  }

  public boolean isReading() {
    return isReading;
  }

  /** Returns the size of the entries of the running read, or 0. */
  public long getReceivedBytes() {
    return isReading ? receivedBytes : 0;
  }

  /** Makes sure that a read is running, or returns false if the replica needs a snapshot. */
  public boolean tryRead() {
    if (!isReading && sourceAddress != null) {
      isReading = true;
      receivedBytes = 0;
      String address = sourceAddress;
      context.scheduler().defer(() -> requestEntries(address, 0));
    }
    return isReading;
  }

  /** Keeps the spool at {@code address} for as long as {@code isNeeded} holds. */
  void keepSpool(String address, BooleanSupplier isNeeded) {
    context
        .scheduler()
        .schedule(
            SnapshotServer.IDLE_TIMEOUT_NANOS / 4,
            () -> {
              if (!replica.isClosed() && isNeeded.getAsBoolean()) {
                renewSpool(address);
                keepSpool(address, isNeeded);
              }
            });
  }

  void setSource(String address) {
    sourceAddress = address;
  }

  private void renewSpool(String address) {
    context.rpc().send(address, new SpoolRenewal(replica.getGroupId(), context.nodeId()));
  }

  private void requestEntries(String address, int failureCount) {
    if (replica.isClosed() || replicas.store.isDiskFull() || failureCount == MAX_FAILURE_COUNT) {
      endRead(/* keepsSource= */ false);
      return;
    }
    if (!replicas.canAppendEntries(replica)) {
      if (context.nanoTime() >= nextRenewalNanos) {
        nextRenewalNanos = context.nanoTime() + SnapshotServer.IDLE_TIMEOUT_NANOS / 4;
        renewSpool(address);
      }
      retryAfter(BACKPRESSURE_POLL_NANOS, address, failureCount);
      return;
    }
    LogPosition previous = replica.getRaft().getLastCommittedPosition();
    context
        .rpc()
        .call(
            address,
            new SpoolRequest(replica.getGroupId(), context.nodeId(), previous),
            CALL_TIMEOUT_NANOS,
            SnapshotDownload.ASSUMED_FAILURE_COUNT,
            reply -> {
              switch (reply) {
                case SpoolReply spooled when !spooled.entries().isEmpty() ->
                    replicas.runAfterPrefetch(
                        replica,
                        spooled.entries(),
                        () -> appendEntries(address, previous, spooled));
                // A follower applies an entry later than the leader does.
                case SpoolReply _, NoReply _ ->
                    retryAfter(RETRY_DELAY_NANOS, address, failureCount + 1);
                default -> endRead(/* keepsSource= */ false);
              }
            });
  }

  /** If the commit index has moved meanwhile, the leader has taken over. */
  private void appendEntries(String address, LogPosition previous, SpoolReply reply) {
    if (replica.isClosed()
        || !replica.getRaft().appendCommittedEntries(reply.term(), previous, reply.entries())) {
      endRead(/* keepsSource= */ true);
      return;
    }
    replica.updateRaft(_ -> {});
    receivedBytes += reply.entries().stream().mapToLong(SpoolPart::getSizeBytes).sum();
    context.counters().add(Counter.SPOOLED_ENTRIES_APPLIED, reply.entries().size());
    if (reply.isLast()) {
      endRead(/* keepsSource= */ true);
    } else {
      requestEntries(address, 0);
    }
  }

  private void retryAfter(long delayNanos, String address, int failureCount) {
    context.scheduler().schedule(delayNanos, () -> requestEntries(address, failureCount));
  }

  private void endRead(boolean keepsSource) {
    isReading = false;
    if (!keepsSource) {
      sourceAddress = null;
    }
  }
}
