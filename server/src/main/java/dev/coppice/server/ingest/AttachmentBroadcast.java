package dev.coppice.server.ingest;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.coppice.protocol.cluster.Ids;
import dev.coppice.protocol.message.ClientMessage.OkReply;
import dev.coppice.protocol.message.Message;
import dev.coppice.protocol.rpc.NoReply;
import dev.coppice.raft.state.Configuration;
import dev.coppice.server.message.SnapshotMessage.AttachmentNotice;
import dev.coppice.server.replica.Replica;
import dev.coppice.server.runtime.NodeContext;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Arrays;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Has the members of a group copy an attachment before its entry is proposed. Safety does not
 * depend on that. It keeps the entry from holding up the log, and spares the slower members a
 * snapshot.
 */
final class AttachmentBroadcast {
  private static final long RETRY_DELAY_NANOS = MILLISECONDS.toNanos(100);
  private static final long CALL_TIMEOUT_NANOS = MINUTES.toNanos(5);

  /** Lets a call wait for a member that is busy and answers pings late. */
  private static final int ASSUMED_FAILURE_COUNT = 6;

  /** A member may take this long after a majority, plus as long as that took. */
  private static final long MIN_GRACE_NANOS = SECONDS.toNanos(5);

  /** A member is not asked again once it has failed for this long. */
  private static final long MAX_FAILING_NANOS = SECONDS.toNanos(30);

  private final NodeContext context;
  private final Replica replica;
  private final AttachmentNotice notice;
  private final BooleanSupplier isNeeded;
  private final Runnable onCopied;
  private final Consumer<String> onFailure;
  private final long startNanos;
  private final LongSet holderNodeIds = new LongOpenHashSet();
  private final LongSet pendingNodeIds = new LongOpenHashSet();
  private boolean hasMajority;
  private boolean isEnded;

  AttachmentBroadcast(
      LeaderTerm term,
      long attachmentId,
      BooleanSupplier isNeeded,
      Runnable onCopied,
      Consumer<String> onFailure) {
    this.isNeeded = isNeeded;
    this.onCopied = onCopied;
    this.onFailure = onFailure;
    context = term.context();
    replica = term.replica();
    notice = new AttachmentNotice(replica.getGroupId(), attachmentId, context.nodeId());
    startNanos = context.nanoTime();
  }

  void start() {
    Configuration configuration = replica.getRaft().getConfiguration();
    pendingNodeIds.addAll(LongList.of(Ids.getNodeIds(configuration.voters())));
    pendingNodeIds.addAll(LongList.of(Ids.getNodeIds(configuration.learners())));
    Arrays.stream(pendingNodeIds.toLongArray())
        .sorted()
        .filter(nodeId -> nodeId != context.nodeId())
        .forEach(nodeId -> sendNotice(nodeId, Long.MAX_VALUE));
    endMember(context.nodeId(), /* hasCopy= */ true);
  }

  /** {@code deadlineNanos} is the end of the retries, once an attempt has failed. */
  private void sendNotice(long nodeId, long deadlineNanos) {
    Consumer<Message> onReply =
        reply -> {
          long newDeadlineNanos = Math.min(deadlineNanos, context.nanoTime() + MAX_FAILING_NANOS);
          boolean isAbsent = reply instanceof NoReply && hasMajority;
          if (reply instanceof OkReply || isAbsent || context.nanoTime() > newDeadlineNanos) {
            endMember(nodeId, reply instanceof OkReply);
          } else if (!isEnded && isNeeded.getAsBoolean()) {
            context
                .scheduler()
                .schedule(RETRY_DELAY_NANOS, () -> sendNotice(nodeId, newDeadlineNanos));
          }
        };
    String address = context.map().getAddress(nodeId);
    if (address == null) {
      context.scheduler().defer(() -> endMember(nodeId, /* hasCopy= */ false));
    } else {
      context.rpc().call(address, notice, CALL_TIMEOUT_NANOS, ASSUMED_FAILURE_COUNT, onReply);
    }
  }

  private void endMember(long nodeId, boolean hasCopy) {
    pendingNodeIds.remove(nodeId);
    if (hasCopy) {
      holderNodeIds.add(nodeId);
    }
    long[] voterNodeIds = replica.getVoterNodeIds();
    if (!hasMajority
        && 2 * Arrays.stream(voterNodeIds).filter(holderNodeIds::contains).count()
            > voterNodeIds.length) {
      hasMajority = true;
      context.scheduler().schedule(MIN_GRACE_NANOS + context.nanoTime() - startNanos, this::finish);
    }
    if (pendingNodeIds.isEmpty()) {
      finish();
    }
  }

  private void finish() {
    if (isEnded || !isNeeded.getAsBoolean()) {
      return;
    }
    isEnded = true;
    if (hasMajority) {
      onCopied.run();
    } else {
      onFailure.accept(
          "no majority of %s has stored the segments; the disks may be full"
              .formatted(Ids.formatGroup(replica.getGroupId())));
    }
  }
}
