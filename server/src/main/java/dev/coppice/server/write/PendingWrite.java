package dev.coppice.server.write;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.coppice.geometry.TreeNode;
import dev.coppice.index.Row;
import dev.coppice.protocol.message.ClientMessage.ErrorReply;
import dev.coppice.protocol.message.ErrorCode;
import dev.coppice.protocol.message.Message;
import dev.coppice.protocol.message.WriteFence;
import dev.coppice.protocol.message.WriteMessage.WriteReply;
import dev.coppice.protocol.message.WriteMessage.WriteRequest;
import dev.coppice.protocol.rpc.Outages;
import dev.coppice.protocol.rpc.Request;
import dev.coppice.protocol.runtime.Scheduler;
import dev.coppice.server.idshard.IdShard;
import dev.coppice.server.idshard.SessionTable;
import dev.coppice.server.idshard.WriteOrder;
import dev.coppice.server.runtime.Counters.Counter;
import dev.coppice.server.runtime.NodeContext;
import dev.coppice.server.write.admission.QueuedRequest;
import dev.coppice.server.write.intent.CellMonitor;
import dev.coppice.server.write.intent.CellMonitor.Health;
import dev.coppice.server.write.intent.IntentTask;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The whole state of a write request at a shard's leader, from its arrival until its reply. Its
 * rows may be admitted in several batches. A row that is not admitted when the reply goes out is
 * refused.
 */
final class PendingWrite {
  /** The reply goes out at this share of the client's timeout, so that it arrives in time. */
  private static final double REPLY_TIME_SHARE = 0.9;

  /** Rows that could be admitted wait this long for the rest, which saves log entries. */
  private static final long PARTIAL_ADMISSION_DELAY_NANOS = MILLISECONDS.toNanos(300);

  /**
   * A write that waits for this long is handed back to its client, which would otherwise time out
   * the attempt after 4 s and have to report a later refusal as an unknown outcome.
   */
  private static final long DEFERRAL_NANOS = MILLISECONDS.toNanos(3300);

  /** The least time that a deferral leaves for the next attempt. */
  private static final long MIN_ATTEMPT_NANOS = MILLISECONDS.toNanos(500);

  /** The longest wait behind other writes, including that in the node's queue. */
  private static final long MAX_QUEUE_NANOS = MILLISECONDS.toNanos(2000);

  /** A row needs this multiple of its cell's delay: for a commit, two steps and the reply. */
  private static final int CELL_DELAY_FACTOR = 4;

  /** Requests up to this size may fill a cell's window twice, so that they pass a bulk load. */
  private static final int MAX_SMALL_ROW_COUNT = 8;

  private static final String OVERLOAD_REASON =
      "writes arrive faster than the ID shard or a cell applies them, or contend for the same ids;"
          + " retry later";

  /** The sessions that only their sequences keep may take this fraction of the write memory. */
  private static final int SESSION_MEMORY_DIVISOR = 4;

  private static final String STALE_REASON =
      "the ids may have been written again since the caller was last known to wait";

  private static final String DROPPED_WRITES_REASON =
      "the node admitted more writes than it can track while this one waited, and cannot rule out"
          + " a later write of the ids; repeat the write, lower the rate, or raise the heap size";

  final WriteRequest message;

  /** The write had started by this time. */
  final long startNanos;

  final long contentHash;

  /**
   * The cells whose probes the request waits for. Its rows are not examined again until they end,
   * or a partial admission is due.
   */
  private final LongSet probedLabels = new LongOpenHashSet(2);

  /** The cells that have shown a majority since the last partial admission. */
  private final LongSet availableLabels = new LongOpenHashSet(2);

  private String refusalReason = "";

  /** The last leaf for which a row has waited although its cell answers. */
  private @Nullable TreeNode awaitedLeaf;

  /** A leaf whose cell's backlog delays a row. It suspends the examination like a probe. */
  private @Nullable TreeNode backloggedLeaf;

  /** The leader has started to rule out that it is the one that is cut off. */
  private boolean isConfirmingOutage;

  /** The leader has ruled that out, so rows that need an unavailable cell are refused. */
  private boolean isOutageConfirmed;

  /** The rows whose intents are committed. */
  private final BitSet admittedRows = new BitSet();

  /** The admitted ids whose intents the cells have not applied yet. */
  private final LongSet openIds = new LongOpenHashSet();

  /**
   * The leaf of each row's vector in the tree at {@code treeChangeCount}, or null if not routed.
   */
  private final @Nullable TreeNode[] newLeaves;

  /** One instance, so that it can be removed. */
  private final LongConsumer taskListener = this::onTaskDone;

  private final NodeContext context;
  private final ShardView view;
  private final Request request;
  private final long arrivalNanos;
  private final long expiryNanos;
  private final long queueDeadlineNanos;
  private Scheduler.Timer timer;
  private long treeChangeCount;
  private long partialAdmissionNanos;
  private boolean isAdmissionFinished;
  private boolean isAnswered;
  private boolean hasStaleRow;
  private boolean hasConflict;
  private boolean isDeferred;
  private boolean isOverloaded;

  /** A cell that a row needs has not answered, or memory was full, when the rows were last due. */
  private boolean isWaitingForCell;

  /** The row that was checked last waits for a stalled cell, a frozen leaf or an open intent. */
  private boolean isRowBlocked;

  /**
   * Creates a write, which replies shortly before its deadline at the latest.
   *
   * @param getProposedIds returns the ids of a request that are in an uncommitted entry
   */
  PendingWrite(
      NodeContext context,
      ShardView view,
      WriteRequest message,
      Request request,
      Function<WriteRequest, long[]> getProposedIds) {
    this.context = context;
    this.view = view;
    this.message = message;
    this.request = request;
    arrivalNanos =
        request instanceof QueuedRequest queued ? queued.getArrivalNanos() : context.nanoTime();
    WriteFence fence = message.fence();
    startNanos =
        fence == null
            ? arrivalNanos
            : view.getShard().getOrder().getRequestStartNanos(fence, arrivalNanos);
    contentHash = WriteContent.computeHash(message);
    newLeaves = new @Nullable TreeNode[message.ids().length];
    partialAdmissionNanos = context.nanoTime() + PARTIAL_ADMISSION_DELAY_NANOS;
    long nowNanos = context.nanoTime();
    long remainingNanos = MILLISECONDS.toNanos(message.timeoutMillis());
    expiryNanos = nowNanos + (long) (REPLY_TIME_SHARE * remainingNanos);
    queueDeadlineNanos =
        arrivalNanos + Math.min(MAX_QUEUE_NANOS, (nowNanos - arrivalNanos + remainingNanos) / 2);
    boolean mayDefer =
        fence != null && arrivalNanos + DEFERRAL_NANOS + MIN_ATTEMPT_NANOS < expiryNanos;
    long firstCheckNanos = mayDefer ? arrivalNanos + DEFERRAL_NANOS : expiryNanos;
    timer =
        context
            .scheduler()
            .schedule(
                firstCheckNanos - context.nanoTime(), () -> handleTimer(mayDefer, getProposedIds));
  }

  boolean isAnswered() {
    return isAnswered;
  }

  /** Returns whether the write is queued, and needs no cell that has failed to answer. */
  boolean isWaitingForWrites() {
    return !isAnswered && !isAdmissionFinished && !isWaitingForCell;
  }

  /** Records that the write waits for something other than earlier writes of its ids. */
  void markBlocked() {
    isWaitingForCell = true;
  }

  void markRowBlocked() {
    isRowBlocked = true;
  }

  /** Returns and clears whether the row that was checked last is blocked. */
  boolean pollRowBlocked() {
    boolean isBlocked = isRowBlocked;
    isRowBlocked = false;
    return isBlocked;
  }

  /**
   * Reports that all remaining rows wait for stalled cells or other writes. Refuses the write, and
   * returns true, if it would delay others and has had no effect. No batch may be in flight.
   */
  boolean refuseIfBlocking() {
    if (tryMarkBlocked() || hasAdmittedRows()) {
      return false;
    }
    releaseReservations();
    sendReply(
        new ErrorReply(
            ErrorCode.OVERLOADED,
            "too many writes wait for a cell that does not answer, or for earlier writes of the"
                + " same ids"));
    return true;
  }

  /** Returns whether the write has waited too long, and only behind other writes. */
  boolean isOverdue() {
    return !isWaitingForCell && context.nanoTime() > queueDeadlineNanos;
  }

  /**
   * Refuses the remaining rows of an overdue write, and returns true. Earlier attempts must be
   * resolved, and no attempt's rows may be in a batch that is not applied yet.
   */
  boolean refuseIfOverdue() {
    // A client without fences would not repeat a partly admitted request.
    if (!isOverdue() || (hasAdmittedRows() && message.fence() == null)) {
      return false;
    }
    if (!hasAdmittedRows()) {
      releaseReservations();
      sendReply(new ErrorReply(ErrorCode.OVERLOADED, OVERLOAD_REASON));
      return true;
    }
    isOverloaded = true;
    if (refusalReason.isEmpty()) {
      refusalReason = OVERLOAD_REASON;
    }
    finishAdmission();
    return true;
  }

  /** Like a client after {@code OVERLOADED}, a deferral needs a quarter of the whole timeout. */
  private boolean hasTimeForRetry() {
    return expiryNanos - context.nanoTime()
        > Math.min(2 * MAX_QUEUE_NANOS, (expiryNanos - startNanos) / 4);
  }

  private void releaseReservations() {
    for (long id : message.ids()) {
      view.getReservations().releaseId(id, this);
    }
  }

  private boolean tryMarkBlocked() {
    return isAnswered || !(request instanceof QueuedRequest queued) || queued.tryMarkBlocked();
  }

  boolean isAdmitted(int row) {
    return admittedRows.get(row);
  }

  boolean hasAdmittedRows() {
    return !admittedRows.isEmpty();
  }

  /** Returns whether the row must be refused, because it could replace a later write. */
  boolean checkStale(int row) {
    WriteFence fence = message.fence();
    long id = message.ids()[row];
    if (fence != null && Arrays.binarySearch(fence.skippedIds(), id) >= 0) {
      view.getReservations().releaseId(id, this);
      return true;
    }
    WriteOrder order = view.getShard().getOrder();
    if (fence == null || !order.isStale(fence, id)) {
      return false;
    }
    hasStaleRow = true;
    boolean mayRetry = !fence.isFinal() || fence.hasCallerIdentity();
    if (!mayRetry || !order.hasLaterEntry(fence, id)) {
      view.getReservations().releaseId(id, this);
    } else if (fence.isFinal() && fence.reliesOnSequence()) {
      // A caller without a token backs off before its retry, and would stall the others.
      view.getReservations().retainPriority(id, this);
    } else {
      view.getReservations().reserveId(id, this);
    }
    return true;
  }

  /**
   * Returns whether the row must be refused, because it would change {@code old}, which may be the
   * result of a later write that the node no longer tracks.
   */
  boolean checkDroppedWrite(int row, @Nullable Row old) {
    WriteFence fence = message.fence();
    long id = message.ids()[row];
    if (fence == null
        || !view.getShard().getOrder().mayHaveDroppedWrite(fence, id, old)
        || isUnchanged(row, old)) {
      return false;
    }
    hasStaleRow = true;
    view.getReservations().releaseId(id, this);
    if (refusalReason.isEmpty()) {
      refusalReason = DROPPED_WRITES_REASON;
    }
    return true;
  }

  private boolean isUnchanged(int row, @Nullable Row old) {
    float[] vectors = message.vectors();
    if (old == null || vectors.length == 0) {
      return old == null && vectors.length == 0;
    }
    int dimension = old.vector().length;
    return Arrays.equals(
        old.vector(), 0, dimension, vectors, row * dimension, (row + 1) * dimension);
  }

  /** Returns whether the row must be refused, because it may not replace {@code oldVector}. */
  boolean checkConflict(int row, float[] oldVector) {
    WriteFence fence = message.fence();
    if (fence == null || !fence.forbidsOverwrite()) {
      return false;
    }
    int offset = row * oldVector.length;
    boolean isConflict =
        message.vectors().length == 0
            || IntStream.range(0, oldVector.length)
                .anyMatch(index -> oldVector[index] != message.vectors()[offset + index]);
    if (isConflict && !hasConflict) {
      hasConflict = true;
      refusalReason =
          "id=%s already has another vector".formatted(Long.toUnsignedString(message.ids()[row]));
    }
    return isConflict;
  }

  /** Returns whether the client will repeat the request with the token of the reply. */
  boolean needsNewToken() {
    WriteFence fence = message.fence();
    return hasStaleRow && fence != null && !fence.isFinal();
  }

  /** Returns whether the rows that are ready should now go ahead alone, and restarts the delay. */
  boolean pollPartialAdmission() {
    long nowNanos = context.nanoTime();
    if (nowNanos < partialAdmissionNanos) {
      return false;
    }
    partialAdmissionNanos = nowNanos + PARTIAL_ADMISSION_DELAY_NANOS;
    return true;
  }

  /** Forgets the routes of an earlier tree, and returns whether a cell's probe is still running. */
  boolean pollProbes() {
    if (treeChangeCount != context.map().getTreeChangeCount()) {
      treeChangeCount = context.map().getTreeChangeCount();
      Arrays.fill(newLeaves, null);
      probedLabels.clear();
      backloggedLeaf = null;
    }
    isWaitingForCell = false;
    probedLabels.removeIf((long label) -> checkCellOnce(label) != Health.UNDECIDED);
    isRowBlocked = false;
    return !probedLabels.isEmpty();
  }

  /** Returns whether the backlog that has delayed a row still does, and the write may wait. */
  boolean pollBacklog() {
    TreeNode leaf = backloggedLeaf;
    backloggedLeaf = null;
    boolean isDelayed = leaf != null && !isOverdue() && checkBacklog(leaf);
    isRowBlocked = false;
    return isDelayed;
  }

  TreeNode findNewLeaf(int row) {
    TreeNode leaf = newLeaves[row];
    if (leaf == null) {
      leaf =
          context
              .map()
              .getTree()
              .findLeaf(message.vectors(), row * context.getSettings().dimension());
      newLeaves[row] = leaf;
    }
    return leaf;
  }

  /** Returns the health of a leaf that a row needs. While it is undecided, the request waits. */
  Health requireLeaf(TreeNode leaf) {
    Health health = checkCellOnce(leaf.owner());
    if (health == Health.UNDECIDED) {
      probedLabels.add(leaf.owner());
    }
    return health == Health.AVAILABLE ? checkLeaf(leaf) : health;
  }

  /** Returns whether a row must wait, because the leaf's cell is behind with admitted ones. */
  boolean checkBacklog(TreeNode leaf) {
    boolean hasBacklog =
        view.checkCellBacklog(
            leaf.owner(),
            message.ids().length <= MAX_SMALL_ROW_COUNT ? 2 : 1,
            (expiryNanos - context.nanoTime()) / CELL_DELAY_FACTOR);
    if (hasBacklog) {
      backloggedLeaf = leaf;
      isRowBlocked |= context.nanoTime() - arrivalNanos > CellMonitor.AVAILABLE_NANOS;
    }
    return hasBacklog;
  }

  /** Returns whether a vector for {@code leaf} must be refused, because too many disks are full. */
  boolean checkFullDisks(TreeNode leaf) {
    boolean isRefused = view.refusesUpserts(leaf.owner());
    if (isRefused && refusalReason.isEmpty()) {
      refusalReason =
          "ID shard %d or cell %d has no majority with free disk space, and takes only deletes"
              .formatted(message.shardIndex(), leaf.owner());
    }
    return isRefused;
  }

  /** Returns whether the leaf's cell, which may have its majority, takes writes for it. */
  Health checkLeaf(TreeNode leaf) {
    Health health = view.checkLeafHealth(leaf);
    if (health == Health.UNDECIDED) {
      awaitedLeaf = leaf;
    }
    isRowBlocked |= health != Health.AVAILABLE;
    isWaitingForCell |= health != Health.AVAILABLE;
    if (health == Health.UNAVAILABLE && refusalReason.isEmpty()) {
      refusalReason =
          "a region of cell %d is read-only until its handoff ends, which needs a majority of both cells"
              .formatted(leaf.owner());
    }
    return health;
  }

  /**
   * Returns the cell's health. From a node that is cut off, every cell looks unavailable, so that
   * verdict also needs this shard's quorum, confirmed after the write arrived.
   */
  Health checkCell(long label) {
    Health health = view.checkCellHealth(label, arrivalNanos);
    isRowBlocked |= health != Health.AVAILABLE && view.isCellStalled(label);
    isWaitingForCell |= health != Health.AVAILABLE;
    if (health != Health.UNAVAILABLE) {
      return health;
    }
    if (!isOutageConfirmed) {
      confirmOutage();
      return Health.UNDECIDED;
    }
    if (refusalReason.isEmpty()) {
      refusalReason = Outages.createUnavailableError(context.map(), context.rpc(), label).message();
    }
    return health;
  }

  /** Records that some rows go ahead alone, so that the others check their cells again. */
  void startPartialAdmission() {
    availableLabels.clear();
    backloggedLeaf = null;
  }

  /**
   * Takes over the rows that any attempt of the request has committed. Returns true if no other row
   * may be admitted, in which case the write is answered or waits only for the cells.
   */
  boolean resolveEarlierAttempts() {
    IdShard shard = view.getShard();
    long[] remainingIds = shard.getSessions().getRefusedIds(message.clientId(), message.sequence());
    boolean isAbandoned = shard.getSessions().isAbandoned(message.clientId(), message.sequence());
    if (remainingIds == null) {
      isAbandoned |=
          reliesOnSequence()
              && shard
                  .getSessions()
                  .precedesExpiredFencedSession(message.clientId(), message.sequence());
      if (isAbandoned) {
        context.counters().increment(Counter.WRITES_ABANDONED);
        String reason =
            "sequence=%d is older than a later write of its client".formatted(message.sequence());
        sendReply(new WriteReply(new long[0], message.ids(), reason));
      }
      return isAbandoned;
    }
    if (!shard.getSessions().hasContent(message.clientId(), message.sequence(), contentHash)) {
      sendReply(
          new ErrorReply(
              ErrorCode.INVALID_ARGUMENT,
              "client_id=%s has used sequence=%d for a different write; use a higher sequence or a new client_id"
                  .formatted(message.clientId(), message.sequence())));
      return true;
    }
    long storedHash = shard.getSessions().getContentHash(message.clientId(), message.sequence());
    LongSet remaining = RefusedRows.decodeIds(remainingIds, message.ids(), storedHash);
    for (int row = 0; row < message.ids().length; row++) {
      if (!isAdmitted(row) && !remaining.contains(message.ids()[row])) {
        markAdmitted(row);
      }
    }
    if (!remaining.isEmpty() && !isAbandoned) {
      return false;
    }
    context.counters().increment(Counter.WRITES_DEDUPLICATED);
    if (!remaining.isEmpty()) {
      refusalReason = "the client sent a later write before these ids were admitted";
    }
    finishAdmission();
    return true;
  }

  boolean reliesOnSequence() {
    WriteFence fence = message.fence();
    return fence != null && fence.reliesOnSequence();
  }

  /** Refuses a write that only a session could order, if the shard can have none for its client. */
  boolean refuseUnknownClient() {
    long maxSurplusBytes =
        context.tuning().writeMemoryBytes()
            / SESSION_MEMORY_DIVISOR
            / context.getSettings().shardCount();
    String reason =
        reliesOnSequence()
            ? view.getShard().getSessions().findRefusalReason(message.clientId(), maxSurplusBytes)
            : null;
    if (reason != null) {
      refusalReason =
          "ID shard %d %s, so a new client_id needs the header Coppice-Write-Token%s"
              .formatted(
                  message.shardIndex(),
                  reason,
                  view.canExtendAdmissions()
                      ? ""
                      : ", which is issued once every node is upgraded from 0.5.0");
      finishAdmission();
    }
    return reason != null;
  }

  /** Refuses a write that would enlarge the shard's sessions beyond their memory. */
  boolean refuseSessionGrowth() {
    SessionTable sessions = view.getShard().getSessions();
    if (sessions.hasRoom(message, reliesOnSequence(), view.getSessionLimitBytes())) {
      return false;
    }
    refusalReason =
        "ID shard %d holds %d bytes for the clients of the last 30 minutes; reuse clients, or raise the heap size"
            .formatted(message.shardIndex(), sessions.getHeapBytes());
    finishAdmission();
    return true;
  }

  /** Records that the row is committed. The reply waits for the id's open task, if any. */
  void markAdmitted(int row) {
    admittedRows.set(row);
    long id = message.ids()[row];
    view.getReservations().releaseId(id, this);
    IntentTask openTask = view.getOpenTask(id);
    if (openTask != null && !isAnswered && openIds.add(id)) {
      openTask.addListener(taskListener);
    }
  }

  private void onTaskDone(long id) {
    openIds.remove(id);
    replyIfDone();
  }

  /** Refuses the remaining rows. The reply follows when the cells have applied the others. */
  void finishAdmission() {
    isAdmissionFinished = true;
    replyIfDone();
  }

  void sendReply(Message reply) {
    if (!isAnswered) {
      isAnswered = true;
      timer.cancel();
      // A task lasts as long as its cell's outage, and would keep each attempt's vectors.
      for (long id : openIds.toLongArray()) {
        IntentTask openTask = view.getOpenTask(id);
        if (openTask != null) {
          openTask.removeListener(taskListener);
        }
      }
      request.reply(reply);
    }
  }

  private Health checkCellOnce(long label) {
    if (availableLabels.contains(label)) {
      return Health.AVAILABLE;
    }
    Health health = checkCell(label);
    if (health == Health.AVAILABLE) {
      availableLabels.add(label);
    }
    return health;
  }

  private void confirmOutage() {
    if (!isConfirmingOutage) {
      isConfirmingOutage = true;
      view.confirmQuorum(
          hasQuorum -> {
            isConfirmingOutage = false;
            isOutageConfirmed = hasQuorum;
          });
    }
  }

  private void handleTimer(boolean mayDefer, Function<WriteRequest, long[]> getProposedIds) {
    long[] proposedIds = getProposedIds.apply(message);
    boolean isWaiting = mayDefer && !isAdmissionFinished && !resolveEarlierAttempts();
    // Only rows that may still be refused need a deferral.
    isDeferred =
        (isWaiting || (mayDefer && isOverloaded))
            && admittedRows.cardinality() + proposedIds.length < message.ids().length;
    if (isDeferred || !mayDefer) {
      expire(proposedIds);
    } else if (!isAnswered) {
      // Its admitted rows may wait for a lost cell until the deadline.
      var _ = tryMarkBlocked();
      timer =
          context
              .scheduler()
              .schedule(
                  expiryNanos - context.nanoTime(),
                  () -> handleTimer(/* mayDefer= */ false, getProposedIds));
    }
  }

  /** Replies at the deadline. The rows in {@code proposedIds} are in an uncommitted entry. */
  private void expire(long[] proposedIds) {
    if (admittedRows.cardinality() < message.ids().length) {
      resolveEarlierAttempts();
    }
    var unknownIds = new LongOpenHashSet(proposedIds);
    unknownIds.addAll(openIds);
    sendReply(
        createReply(
            Arrays.stream(getUnadmittedIds()).filter(id -> !unknownIds.contains(id)).toArray(),
            unknownIds.toLongArray(),
            refusalReason.isEmpty() ? describeTimeout() : refusalReason));
  }

  private String describeTimeout() {
    return awaitedLeaf == null
            || !isWaitingForCell
            || !probedLabels.isEmpty()
            || isAdmissionFinished
        ? "a cell or the ID shard did not answer before the deadline"
        : "a region of cell %d is read-only for a handoff, or behind with earlier writes"
            .formatted(awaitedLeaf.owner());
  }

  private void replyIfDone() {
    if (isAdmissionFinished && openIds.isEmpty()) {
      sendReply(createReply(getUnadmittedIds(), new long[0], refusalReason));
    }
  }

  private WriteReply createReply(long[] refusedIds, long[] unknownIds, String reason) {
    boolean isStale = hasStaleRow && refusedIds.length > 0;
    return new WriteReply(
        refusedIds,
        unknownIds,
        isStale && refusalReason.isEmpty() ? STALE_REASON : reason,
        view.getShard().getOrder().createToken(startNanos),
        isStale,
        (isDeferred || (isOverloaded && hasTimeForRetry())) && refusedIds.length > 0,
        hasConflict && refusedIds.length > 0);
  }

  private long[] getUnadmittedIds() {
    long[] ids = new long[message.ids().length - admittedRows.cardinality()];
    for (int index = 0, row = -1; index < ids.length; index++) {
      row = admittedRows.nextClearBit(row + 1);
      ids[index] = message.ids()[row];
    }
    return ids;
  }
}
