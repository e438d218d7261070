package dev.coppice.server.idshard;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.coppice.geometry.TreeNode;
import dev.coppice.index.Row;
import dev.coppice.protocol.message.ClientMessage.WriteReply;
import dev.coppice.protocol.message.ClientMessage.WriteRequest;
import dev.coppice.protocol.rpc.GroupCaller;
import dev.coppice.server.message.PointChanges;
import dev.coppice.server.runtime.Counters.Counter;
import dev.coppice.server.runtime.NodeContext;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongPredicate;

/** Decides, from the applied state of a shard, which waiting requests go into the next batch. */
final class AdmissionRound {
  /** An id whose intent has been open for this long waits for a cell that is down. */
  private static final long STUCK_INTENT_NANOS = SECONDS.toNanos(3);

  private record RequestKey(String clientId, long sequence) {}

  final List<ShardBatch.Admission> admissions = new ArrayList<>();
  final List<PendingWrite> admittedWrites = new ArrayList<>();

  /** The leaf of each admitted vector, which saves routing it again. */
  final Long2ObjectMap<TreeNode> newLeaves = new Long2ObjectOpenHashMap<>();

  private final NodeContext context;
  private final ShardLeader leader;
  private final CellWriter cellWriter;
  private final IdShard shard;
  private final int dimension;

  /** The ids of this batch and of the requests that wait, so that each id is served in order. */
  private final LongSet reservedIds = new LongOpenHashSet();

  private final Set<RequestKey> requestKeys = new HashSet<>();
  private int rowCount;

  AdmissionRound(NodeContext context, ShardLeader leader, CellWriter cellWriter) {
    this.context = context;
    this.leader = leader;
    this.cellWriter = cellWriter;
    shard = leader.getShard();
    dimension = context.getSettings().dimension();
  }

  boolean isFull() {
    return rowCount >= PointChanges.getMaxCount(2 * context.tuning().chunkBytes(), dimension);
  }

  /** Admits or answers {@code write}, and returns true; or returns false if it must wait. */
  boolean offer(PendingWrite write) {
    write.dropOutdatedRoutes(context.map());
    write.probedLabels.removeIf(
        (long label) -> checkCell(write, label) != CellWriter.Health.PROBING);
    if (!write.probedLabels.isEmpty()) {
      return false;
    }
    WriteRequest message = write.message;
    if (!requestKeys.add(new RequestKey(message.clientId(), message.sequence()))) {
      return false;
    }
    long[] refusedBefore =
        shard.getSessions().getRefusedIds(message.clientId(), message.sequence());
    boolean isAbandoned = shard.getSessions().isAbandoned(message.clientId(), message.sequence());
    if (refusedBefore == null && isAbandoned) {
      context.counters().increment(Counter.WRITES_ABANDONED);
      String reason =
          "sequence=%d is older than a later write of its client, and this attempt changed nothing"
              .formatted(message.sequence());
      write.reply(new WriteReply(new long[0], message.ids(), reason));
      return true;
    }
    write.refusedIds.clear();
    if (refusedBefore == null) {
      return admitRows(write, _ -> true);
    }
    write.isProposed = true;
    if (refusedBefore.length > 0 && !isAbandoned) {
      return admitRows(write, new LongOpenHashSet(refusedBefore)::contains);
    }
    context.counters().increment(Counter.WRITES_DEDUPLICATED);
    write.refusedIds.addAll(LongArrayList.wrap(refusedBefore));
    write.refusalReason =
        "an earlier attempt refused these ids, and the client has sent a later write";
    leader.awaitOpenIntents(write);
    return true;
  }

  private boolean admitRows(PendingWrite write, LongPredicate isDue) {
    WriteRequest message = write.message;
    var rows = new IntArrayList(message.ids().length);
    boolean mustWait = false;
    for (int row = 0; row < message.ids().length; row++) {
      long id = message.ids()[row];
      if (!isDue.test(id)) {
        continue;
      }
      switch (reservedIds.add(id) ? checkRow(write, row) : CellWriter.Health.PROBING) {
        case AVAILABLE -> rows.add(row);
        case PROBING -> mustWait = true;
        case UNAVAILABLE -> write.refusedIds.add(id);
      }
    }
    if (mustWait) {
      return false;
    }
    context.counters().add(Counter.POINTS_REFUSED, write.refusedIds.size());
    if (rows.isEmpty()) {
      leader.awaitOpenIntents(write);
      return true;
    }
    admissions.add(createAdmission(write, rows));
    admittedWrites.add(write);
    write.isProposed = true;
    rowCount += rows.size();
    return true;
  }

  /**
   * Checks that the id has no open intent, and that the cells of its two vectors have a majority.
   */
  private CellWriter.Health checkRow(PendingWrite write, int row) {
    WriteRequest message = write.message;
    long id = message.ids()[row];
    IntentTask openTask = leader.getOpenTask(id);
    if (openTask != null) {
      if (context.nanoTime() - openTask.startNanos < STUCK_INTENT_NANOS) {
        return CellWriter.Health.PROBING;
      }
      write.refusalReason =
          "an earlier write to id=%s waits for a cell that is unavailable"
              .formatted(Long.toUnsignedString(id));
      return CellWriter.Health.UNAVAILABLE;
    }
    if (message.vectors().length > 0) {
      TreeNode leaf = write.findNewLeaf(context.map(), row);
      newLeaves.put(id, leaf);
      CellWriter.Health health = checkOwner(write, leaf);
      if (health != CellWriter.Health.AVAILABLE) {
        return health;
      }
    }
    Row old = shard.getRows().find(id);
    return old == null
        ? CellWriter.Health.AVAILABLE
        : checkOwner(write, context.map().getTree().findLeaf(old.vector()));
  }

  private CellWriter.Health checkOwner(PendingWrite write, TreeNode leaf) {
    CellWriter.Health health = checkCell(write, leaf.owner());
    if (health == CellWriter.Health.PROBING) {
      write.probedLabels.add(leaf.owner());
    }
    return health;
  }

  private CellWriter.Health checkCell(PendingWrite write, long label) {
    if (write.availableLabels.contains(label)) {
      return CellWriter.Health.AVAILABLE;
    }
    CellWriter.Health health = cellWriter.checkHealth(label, leader);
    if (health == CellWriter.Health.AVAILABLE) {
      write.availableLabels.add(label);
    }
    if (health == CellWriter.Health.UNAVAILABLE && write.refusalReason.isEmpty()) {
      write.refusalReason = GroupCaller.createUnavailableError(label).message();
    }
    return health;
  }

  private ShardBatch.Admission createAdmission(PendingWrite write, IntList rows) {
    WriteRequest message = write.message;
    long[] ids = message.ids();
    float[] vectors = message.vectors();
    if (rows.size() < ids.length) {
      int rowLength = vectors.length / ids.length;
      ids = new long[rows.size()];
      vectors = new float[rows.size() * rowLength];
      for (int index = 0; index < ids.length; index++) {
        ids[index] = message.ids()[rows.getInt(index)];
        System.arraycopy(
            message.vectors(),
            rows.getInt(index) * rowLength,
            vectors,
            index * rowLength,
            rowLength);
      }
    }
    return new ShardBatch.Admission(
        message.clientId(),
        message.sequence(),
        message.minOpenSequence(),
        ids,
        vectors,
        write.refusedIds.toLongArray());
  }
}
