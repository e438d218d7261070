package dev.coppice.server.replica;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.coppice.index.PointStore;
import dev.coppice.protocol.message.Message;
import dev.coppice.raft.RaftMessage;
import dev.coppice.raft.state.Entry;
import dev.coppice.server.replica.snapshot.AttachmentFetch;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The attachments of one replica. An <em>attachment</em> is a store of finished segment files that
 * belongs to a log entry, and travels beside the log.
 *
 * <p>Invariant: the replica has the attachment of every unapplied entry in its log, and a
 * checkpoint that names its files precedes the entry in the WAL. So a committed entry has durable
 * files on a majority, and Raft needs no further rule.
 */
public final class Attachments {
  /** Attachments and their ids, in the same order. */
  public record Stores(long[] ids, List<PointStore> stores) {
    static final Stores NONE = new Stores(new long[0], List.of());
  }

  /** An attachment waits this long for its entry. It is copied again if that comes later. */
  private static final long MAX_UNUSED_NANOS = SECONDS.toNanos(30);

  private record Attachment(PointStore store, long addedNanos) {}

  private final ReplicaSet replicas;
  private final Replica replica;
  private final Map<Long, Attachment> attachmentsById = new LinkedHashMap<>();
  private final Map<Long, List<Consumer<Boolean>>> fetchWaitersById = new HashMap<>();

  /** Those that this replica has built as the leader, and may still propose. */
  private final LongSet pinnedIds = new LongOpenHashSet(0);

  Attachments(ReplicaSet replicas, Replica replica, Stores stores) {
    this.replicas = replicas;
    this.replica = replica;
    for (int index = 0; index < stores.ids().length; index++) {
      putStore(stores.ids()[index], stores.stores().get(index));
    }
  }

  /** Takes over a store without buffered rows, and keeps it at least until {@link #unpinStore}. */
  public long addPinnedStore(PointStore store) {
    long attachmentId = replicas.context.scheduler().getRandom().nextLong() | 1;
    pinnedIds.add(attachmentId);
    putStore(attachmentId, store);
    replica.writeCheckpoint();
    return attachmentId;
  }

  /** Call it once the entry has been applied, or can no longer be proposed. */
  public void unpinStore(long attachmentId) {
    pinnedIds.remove(attachmentId);
  }

  public @Nullable PointStore findStore(long attachmentId) {
    Attachment attachment = attachmentsById.get(attachmentId);
    return attachment == null ? null : attachment.store();
  }

  /**
   * Copies an attachment from a leader, and passes whether the replica has it to {@code onDone}.
   */
  public void fetchStore(long attachmentId, long leaderNodeId, Consumer<Boolean> onDone) {
    if (attachmentsById.containsKey(attachmentId)) {
      onDone.accept(true);
      return;
    }
    boolean isRunning = fetchWaitersById.containsKey(attachmentId);
    fetchWaitersById.computeIfAbsent(attachmentId, _ -> new ArrayList<>()).add(onDone);
    if (!isRunning) {
      new AttachmentFetch(
              replicas, replica, attachmentId, leaderNodeId, store -> endFetch(attachmentId, store))
          .start();
    }
  }

  /** Returns whether the replica may step {@code append}, or else starts to copy what it lacks. */
  boolean acceptAppend(RaftMessage.AppendRequest append, long leaderNodeId) {
    if (append.term() < replica.getTerm()) {
      return true; // Raft appends none of its entries.
    }
    for (Entry entry : append.entries()) {
      if (entry.attachmentId() != 0
          && entry.index() > replica.getAppliedIndex()
          && !attachmentsById.containsKey(entry.attachmentId())) {
        if (!fetchWaitersById.containsKey(entry.attachmentId()) && !replica.isHalted()) {
          fetchStore(entry.attachmentId(), leaderNodeId, _ -> {});
        }
        return false;
      }
    }
    return true;
  }

  Message applyEntry(Entry entry) {
    PointStore store =
        requireNonNull(
                attachmentsById.remove(entry.attachmentId()), "an entry lacks its attachment")
            .store();
    try {
      return replica.getMachine().apply(entry.index(), entry.command(), store);
    } finally {
      store.close();
    }
  }

  Stores getStores() {
    return new Stores(
        attachmentsById.keySet().stream().mapToLong(Long::longValue).toArray(),
        attachmentsById.values().stream().map(Attachment::store).toList());
  }

  /** Drops the attachments whose entry has not come, or was replaced or covered by a snapshot. */
  void dropUnused() {
    if (attachmentsById.isEmpty()) {
      return;
    }
    var usedIds = new LongOpenHashSet(pinnedIds);
    replica
        .getRaft()
        .getPersistentState()
        .entries()
        .forEach(entry -> usedIds.add(entry.attachmentId()));
    for (long attachmentId : getStores().ids()) {
      Attachment attachment = requireNonNull(attachmentsById.get(attachmentId));
      if (!usedIds.contains(attachmentId)
          && replicas.context.nanoTime() - attachment.addedNanos() > MAX_UNUSED_NANOS) {
        attachmentsById.remove(attachmentId);
        attachment.store().close();
        replica.writeCheckpoint(); // Frees the files.
      }
    }
  }

  void close() {
    attachmentsById.values().forEach(attachment -> attachment.store().close());
    attachmentsById.clear();
  }

  private void endFetch(long attachmentId, @Nullable PointStore store) {
    if (store != null && replica.isClosed()) {
      store.close();
    } else if (store != null) {
      putStore(attachmentId, store);
      replica.writeCheckpoint();
    }
    requireNonNull(fetchWaitersById.remove(attachmentId))
        .forEach(waiter -> waiter.accept(attachmentsById.containsKey(attachmentId)));
  }

  private void putStore(long attachmentId, PointStore store) {
    attachmentsById.put(attachmentId, new Attachment(store, replicas.context.nanoTime()));
  }
}
