package dev.coppice.server.write;

import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.coppice.index.Row;
import dev.coppice.protocol.cluster.CollectionRecord;
import dev.coppice.protocol.cluster.FeatureLevel;
import dev.coppice.protocol.message.ClientMessage.ErrorReply;
import dev.coppice.protocol.message.CollectionMessage.CollectionChanged;
import dev.coppice.protocol.message.ErrorCode;
import dev.coppice.protocol.message.FirstAttempt;
import dev.coppice.protocol.message.Limits;
import dev.coppice.protocol.message.Message;
import dev.coppice.protocol.message.WriteMessage.WriteReply;
import dev.coppice.protocol.message.WriteMessage.WriteRequest;
import dev.coppice.protocol.message.WritePrecondition;
import dev.coppice.protocol.rpc.Request;
import dev.coppice.protocol.runtime.Scheduler;
import dev.coppice.server.idshard.IdShard;
import dev.coppice.server.idshard.SessionTable;
import dev.coppice.server.runtime.Counters.Counter;
import dev.coppice.server.runtime.NodeContext;
import dev.coppice.server.write.admission.QueuedRequest;
import dev.coppice.server.write.intent.IntentTask;
import dev.coppice.server.write.order.IdReservations;
import dev.coppice.server.write.order.IdReservations.RequestKey;
import dev.coppice.server.write.order.WriteOrder;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Arrays;
import java.util.BitSet;
import java.util.EnumSet;
import java.util.Set;
import java.util.function.Function;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The whole state of a write request at a shard's leader, from its arrival until its reply. Its
 * rows may be accepted in several batches. A row that is not accepted when the reply goes out is
 * refused.
 */
public final class PendingWrite implements IdReservations.Attempt {
  private enum State {
    /** Some rows wait for acceptance. */
    WAITING,

    /** Each row is accepted or refused, and the cells apply the accepted ones. */
    APPLYING,

    ANSWERED
  }

  /** The causes of refused rows that decide whether and how the client retries. */
  private enum Refusal {
    STALE,
    CONFLICT,
    OVERLOAD,
    DEFERRAL
  }

  /** The reply goes out at this share of the client's timeout, so that it arrives in time. */
  private static final double REPLY_TIME_SHARE = 0.9;

  /** Rows that could be accepted wait this long for the rest, which saves log entries. */
  private static final long PARTIAL_ACCEPTANCE_DELAY_NANOS = MILLISECONDS.toNanos(300);

  /**
   * A write that waits for this long is handed back to its client, which would otherwise time out
   * the attempt after 4 s and have to report a later refusal as an unknown outcome.
   */
  private static final long DEFERRAL_NANOS = MILLISECONDS.toNanos(3300);

  /** The least time that a deferral leaves for the next attempt. */
  private static final long MIN_ATTEMPT_NANOS = MILLISECONDS.toNanos(500);

  /** The longest wait behind other writes, including that in the node's queue. */
  private static final long MAX_QUEUE_NANOS = MILLISECONDS.toNanos(2000);

  private static final String OVERLOAD_REASON =
      "writes arrive faster than the ID shard or a cell applies them, or contend for the same ids;"
          + " retry later";

  private static final String FORGOTTEN_REASON =
      "is older than a later write of its client, or than the loss of its session";
  private static final String UNDATED_REASON =
      "may be the retry of a write whose session has expired or was lost in a repair; send a new"
          + " write without a client_id, or over HTTP with one that starts with "
          + FirstAttempt.DATING_CLIENT_PREFIX;
  private static final String STALE_REASON =
      "the ids may have been written again since the caller was last known to wait";

  private static final String DROPPED_WRITES_REASON =
      "the node accepted more writes than it can track while this one waited, and cannot rule out"
          + " a later write of the ids; repeat the write, lower the rate, or raise the heap size";

  public final WriteRequest message;

  final long contentHash;

  final CellChecks cells;
  final RowResolver resolver;

  private final WritePrecondition precondition;
  private final RequestKey requestKey;
  private final long startCounter;
  private final Set<Refusal> refusals = EnumSet.noneOf(Refusal.class);

  /** The rows whose intents are committed. */
  private final BitSet acceptedRows = new BitSet();

  /** The accepted ids whose intents the cells have not applied yet. */
  private final LongSet openIds = new LongOpenHashSet();

  /** One instance, so that it can be removed. */
  private final LongConsumer taskListener = this::onTaskDone;

  private final NodeContext context;
  private final ShardView view;
  private final Request request;
  private final long arrivalNanos;
  private final long expiryNanos;
  private final long queueDeadlineNanos;
  private Scheduler.Timer timer;
  private long partialAcceptanceNanos;
  private State state = State.WAITING;
  private String refusalReason = "";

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
    precondition = message.requirePrecondition();
    requestKey =
        precondition.turnKey() == 0 || precondition.hasCallerIdentity()
            ? new RequestKey(message.clientId(), message.sequence())
            : new RequestKey("", precondition.turnKey());
    startCounter = view.getShard().getOrder().recordArrival(precondition);
    resolver = new RowResolver(message);
    contentHash = WriteContent.computeHash(message);

    partialAcceptanceNanos = context.nanoTime() + PARTIAL_ACCEPTANCE_DELAY_NANOS;
    long nowNanos = context.nanoTime();
    long remainingNanos = MILLISECONDS.toNanos(message.timeoutMillis());
    expiryNanos = nowNanos + (long) (REPLY_TIME_SHARE * remainingNanos);
    queueDeadlineNanos =
        arrivalNanos + Math.min(MAX_QUEUE_NANOS, (nowNanos - arrivalNanos + remainingNanos) / 2);
    cells = new CellChecks(context, view, message, arrivalNanos, expiryNanos, this::suggestReason);
    boolean mayDefer = arrivalNanos + DEFERRAL_NANOS + MIN_ATTEMPT_NANOS < expiryNanos;
    long firstCheckNanos = mayDefer ? arrivalNanos + DEFERRAL_NANOS : expiryNanos;
    timer =
        context
            .scheduler()
            .schedule(
                firstCheckNanos - context.nanoTime(), () -> handleTimer(mayDefer, getProposedIds));
  }

  boolean isAnswered() {
    return state == State.ANSWERED;
  }

  @Override
  public RequestKey getRequestKey() {
    return requestKey;
  }

  @Override
  public long getStartCounter() {
    return startCounter;
  }

  @Override
  public boolean isWaitingForWrites() {
    return state == State.WAITING && !cells.isWaitingForCell();
  }

  /**
   * Reports that all remaining rows wait for stalled cells or other writes. Refuses the write, and
   * returns true, if it would delay others and has had no effect. No batch may be in flight.
   */
  boolean refuseIfBlocking() {
    if (tryMarkBlocked() || hasAcceptedRows()) {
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
    return !cells.isWaitingForCell() && context.nanoTime() > queueDeadlineNanos;
  }

  /**
   * Refuses the remaining rows of an overdue write, and returns true. Earlier attempts must be
   * resolved, and no attempt's rows may be in a batch that is not applied yet.
   */
  boolean refuseIfOverdue() {
    if (!isOverdue()) {
      return false;
    }
    if (!hasAcceptedRows()) {
      releaseReservations();
      sendReply(new ErrorReply(ErrorCode.OVERLOADED, OVERLOAD_REASON));
      return true;
    }
    refusals.add(Refusal.OVERLOAD);
    suggestReason(OVERLOAD_REASON);
    finishAcceptance();
    return true;
  }

  /** An attempt that the deadline interrupts would turn a refusal into an unknown outcome. */
  private boolean hasTimeForRetry() {
    return expiryNanos - context.nanoTime() > MAX_QUEUE_NANOS;
  }

  /** The reply states the first reason. */
  private void suggestReason(String reason) {
    if (refusalReason.isEmpty()) {
      refusalReason = reason;
    }
  }

  private String describeTimeout() {
    String reason = state == State.WAITING ? cells.describeAwaitedLeaf() : null;
    return requireNonNullElse(reason, "a cell or the ID shard did not answer before the deadline");
  }

  private void releaseReservations() {
    for (long id : message.ids()) {
      view.getReservations().releaseId(id, this);
    }
  }

  private boolean tryMarkBlocked() {
    return isAnswered() || !(request instanceof QueuedRequest queued) || queued.tryMarkBlocked();
  }

  boolean isAccepted(int row) {
    return acceptedRows.get(row);
  }

  boolean hasAcceptedRows() {
    return !acceptedRows.isEmpty();
  }

  /** Refuses the row, and returns true, if it could replace a write that started later. */
  boolean refuseIfStale(int row) {
    long id = message.ids()[row];
    IdReservations reservations = view.getReservations();
    if (Arrays.binarySearch(precondition.skippedIds(), id) >= 0) {
      reservations.releaseId(id, this);
      return true;
    }
    WriteOrder order = view.getShard().getOrder();
    if (!order.isStale(precondition, id) || order.followsOwnWrite(message, id)) {
      return false;
    }
    refusals.add(Refusal.STALE);
    if (precondition.mayBeRepeated() && order.hasLaterEntry(precondition, id)) {
      reservations.reserveId(id, this);
    } else {
      reservations.releaseId(id, this);
    }
    return true;
  }

  /**
   * Returns whether the row is an HTTP caller's retry whose turn has not come. It then waits even
   * if it is stale: each write before it would make a new token stale too, and it has few attempts.
   */
  boolean awaitsReservedTurn(int row) {
    long id = message.ids()[row];
    return precondition.isFinal()
        && precondition.mayBeRepeated()
        && view.getReservations().tryRestoreReservation(id, this)
        && !view.getReservations().claimTurn(id, this);
  }

  /**
   * Refuses the row, and returns true, if it would change {@code old}, which may be the result of a
   * later write that the node no longer tracks.
   */
  boolean refuseIfWriteDropped(int row, @Nullable Row old) {
    long id = message.ids()[row];
    WriteOrder order = view.getShard().getOrder();
    if (!order.mayHaveDroppedWrite(precondition, id, old)
        || order.followsOwnWrite(message, id)
        || resolver.isUnchanged(row, old)) {
      return false;
    }
    refusals.add(Refusal.STALE);
    view.getReservations().releaseId(id, this);
    suggestReason(DROPPED_WRITES_REASON);
    return true;
  }

  /** Refuses the row, and returns true, if it may not replace {@code old}. */
  boolean refuseIfConflicting(int row, Row old) {
    boolean isConflict = precondition.forbidsOverwrite() && resolver.isOverwrite(row, old);
    if (isConflict) {
      recordConflict(
          "id=%s already has another vector or payload".formatted(Long.toUnsignedString(old.id())));
    }
    return isConflict;
  }

  /** Merges the row's payload into that of {@code old}; refuses the row if that is too large. */
  boolean tryMergePayload(int row, Row old) {
    try {
      resolver.mergePayload(row, old);
      return true;
    } catch (IllegalArgumentException e) {
      recordConflict(String.valueOf(Limits.createPayloadError(old.id(), e).getMessage()));
      return false;
    }
  }

  /** Refuses the remaining rows, and returns true, if the shard cannot store their payloads. */
  boolean refuseIfInvalid() {
    if (!message.isExtended()) {
      return false;
    }
    String reason =
        resolver.findTypeError(
            view.getShard().getEnforcedFields(), view.getShard().getCollection().partitionKey());
    if (reason != null) {
      recordConflict(reason);
      releaseReservations();
      finishAcceptance();
    }
    return reason != null;
  }

  private void recordConflict(String reason) {
    if (refusals.add(Refusal.CONFLICT)) {
      refusalReason = reason;
    }
  }

  /** Returns whether the client has asked to skip every row, as it does to get a token. */
  boolean skipsAllRows() {
    return precondition.skippedIds().length == message.ids().length;
  }

  /** Returns whether the client will repeat the request with the token of the reply. */
  boolean needsNewToken() {
    return refusals.contains(Refusal.STALE) && !precondition.isFinal();
  }

  /** Returns whether the rows that are ready should now go ahead alone, and restarts the delay. */
  boolean pollPartialAcceptance() {
    long nowNanos = context.nanoTime();
    if (nowNanos < partialAcceptanceNanos) {
      return false;
    }
    partialAcceptanceNanos = nowNanos + PARTIAL_ACCEPTANCE_DELAY_NANOS;
    return true;
  }

  /**
   * Takes over the rows that any attempt of the request has committed. Returns true if no other row
   * may be accepted, in which case the write is answered or waits only for the cells.
   */
  boolean resolveEarlierAttempts() {
    IdShard shard = view.getShard();
    if (precondition.routeVersion() == WritePrecondition.FENCED_ROUTE_VERSION
        && precondition.aliasHash() != 0
        && shard.getSessions().hasOtherAlias(message.clientId(), precondition.aliasHash())) {
      // The caller may have used the sequence for a write to this collection by another name.
      return false;
    }
    long[] remainingIds = shard.getSessions().getRefusedIds(message.clientId(), message.sequence());
    boolean isAbandoned = shard.getSessions().isAbandoned(message.clientId(), message.sequence());
    if (remainingIds == null) {
      if (isAbandoned || mayBeForgotten()) {
        replyAsUnknown(FORGOTTEN_REASON);
      } else if (mayBeUndatedRetry()) {
        if (precondition.getFirstAttempt().recoveryVersion()
            >= context.map().getRecovery().version()) {
          shard.getSessions().recordUnknownRequest(message.clientId(), message.sequence());
        }
        replyAsUnknown(UNDATED_REASON);
      } else {
        return false;
      }
      return true;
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
    // A copy of the first attempt may have created this record after the original one was lost.
    if (!remaining.isEmpty() && mayBeForgotten()) {
      replyAsUnknown(FORGOTTEN_REASON);
      return true;
    }
    BitSet unmatchedRows = RefusedRows.decodeUnmatchedRows(remainingIds, message.ids(), storedHash);
    for (int row = 0; row < message.ids().length; row++) {
      if (!isAccepted(row) && !remaining.contains(message.ids()[row])) {
        resolver.setUnmatched(row, unmatchedRows.get(row));
        markAccepted(row);
      }
    }
    if (!remaining.isEmpty() && !isAbandoned) {
      return false;
    }
    context.counters().increment(Counter.WRITES_DEDUPLICATED);
    if (!remaining.isEmpty()) {
      refusalReason = "the client sent a later write before these ids were accepted";
    }
    finishAcceptance();
    return true;
  }

  private void replyAsUnknown(String reason) {
    context.counters().increment(Counter.WRITES_ABANDONED);
    sendReply(
        new WriteReply(
            new long[0],
            message.ids(),
            "sequence=%d %s".formatted(message.sequence(), reason),
            // It tells the client the version of the latest repair.
            view.getShard().getOrder().createToken(startCounter),
            /* isStale= */ false,
            /* isDeferred= */ false,
            /* isConflict= */ false,
            /* unmatchedIds= */ new long[0]));
  }

  /** A caller that repeats its identity in a new call gives the retry the date of that call. */
  private boolean mayBeUndatedRetry() {
    return precondition.hasCallerIdentity()
        && !FirstAttempt.isDatingClient(message.clientId())
        && view.getShard().mayHaveForgottenRequest(message.clientId(), message.sequence());
  }

  /** Returns whether the shard may have accepted an earlier attempt, and lost its record since. */
  private boolean mayBeForgotten() {
    FirstAttempt first = precondition.getFirstAttempt();
    return first.mayHaveEffect()
        && ((view.getShard().wasRebuilt()
                && first.recoveryVersion() < context.map().getRecovery().version())
            || view.getShard().getSessions().mayHaveForgotten(first.startMillis()));
  }

  /**
   * Refuses the write, and returns true, if a name has left the collection or a field was declared
   * since it was routed. Earlier attempts must be resolved. A write with an accepted row began
   * before the fence, and continues. No attempt of any other is accepted from now on, so its client
   * may redirect it.
   */
  boolean refuseIfFenced() {
    CollectionRecord record = view.getShard().getRecord();
    if (record == null && precondition.routeVersion() == WritePrecondition.FENCED_ROUTE_VERSION) {
      // Only the default collection has had writes without a record in its log.
      record = CollectionRecord.createDefault(context.getSettings());
    }
    if (record == null || hasAcceptedRows() || !precondition.isOutdatedBy(record)) {
      return false;
    }
    releaseReservations();
    sendReply(new CollectionChanged(record));
    return true;
  }

  /** Refuses the remaining rows, and returns true, if an import fences the shard. */
  boolean refuseIfImporting() {
    if (view.getShard().getImport() == null) {
      return false;
    }
    refusalReason =
        "the collection takes no writes while an import fills it; retry when that has ended";
    releaseReservations();
    finishAcceptance();
    return true;
  }

  /** Refuses a write that would enlarge the shard's sessions beyond their memory. */
  boolean refuseSessionGrowth() {
    SessionTable sessions = view.getShard().getSessions();
    long limitBytes = view.getSessionLimitBytes();
    if (hasVersionedCatalog()) {
      sessions.freeRoom(message, limitBytes);
    }
    if (sessions.hasRoom(message, limitBytes)) {
      return false;
    }
    refusalReason =
        "ID shard %d holds %d bytes for the clients of the last 2 minutes; reuse clients, or raise the heap size"
            .formatted(message.shardIndex(), sessions.getHeapBytes());
    finishAcceptance();
    return true;
  }

  int getLoggedAliasHash() {
    return hasVersionedCatalog() ? precondition.aliasHash() : 0;
  }

  private boolean hasVersionedCatalog() {
    return context.map().getFeatureLevel() >= FeatureLevel.VERSIONED_CATALOG;
  }

  /** Records that the row is committed. The reply waits for the id's open task, if any. */
  void markAccepted(int row) {
    acceptedRows.set(row);
    long id = message.ids()[row];
    view.getReservations().releaseId(id, this);
    IntentTask openTask = view.getOpenTask(id);
    if (openTask != null && !isAnswered() && openIds.add(id)) {
      openTask.addListener(taskListener);
    }
  }

  private void onTaskDone(long id) {
    openIds.remove(id);
    replyIfDone();
  }

  /** Refuses the remaining rows. The reply follows when the cells have applied the others. */
  void finishAcceptance() {
    if (state == State.WAITING) {
      state = State.APPLYING;
    }
    replyIfDone();
  }

  void sendReply(Message reply) {
    if (!isAnswered()) {
      state = State.ANSWERED;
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

  private void handleTimer(boolean mayDefer, Function<WriteRequest, long[]> getProposedIds) {
    long[] proposedIds = getProposedIds.apply(message);
    boolean isWaiting = mayDefer && state == State.WAITING && !resolveEarlierAttempts();
    // Only rows that may still be refused need a deferral.
    boolean isDeferred =
        (isWaiting || (mayDefer && refusals.contains(Refusal.OVERLOAD)))
            && acceptedRows.cardinality() + proposedIds.length < message.ids().length;
    if (isDeferred) {
      refusals.add(Refusal.DEFERRAL);
    }
    if (isDeferred || !mayDefer) {
      expire(proposedIds);
    } else if (!isAnswered()) {
      // Its accepted rows may wait for a lost cell until the deadline.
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
    if (acceptedRows.cardinality() < message.ids().length) {
      resolveEarlierAttempts();
    }
    var unknownIds = new LongOpenHashSet(proposedIds);
    unknownIds.addAll(openIds);
    sendReply(
        createReply(
            Arrays.stream(getUnacceptedIds()).filter(id -> !unknownIds.contains(id)).toArray(),
            unknownIds.toLongArray(),
            refusalReason.isEmpty() ? describeTimeout() : refusalReason));
  }

  private void replyIfDone() {
    if (state == State.APPLYING && openIds.isEmpty()) {
      sendReply(createReply(getUnacceptedIds(), new long[0], refusalReason));
    }
  }

  private WriteReply createReply(long[] refusedIds, long[] unknownIds, String reason) {
    boolean isStale = refusals.contains(Refusal.STALE) && refusedIds.length > 0;
    return new WriteReply(
        refusedIds,
        unknownIds,
        isStale && refusalReason.isEmpty() ? STALE_REASON : reason,
        view.getShard().getOrder().createToken(startCounter),
        isStale,
        (refusals.contains(Refusal.DEFERRAL)
                || (refusals.contains(Refusal.OVERLOAD) && hasTimeForRetry()))
            && refusedIds.length > 0,
        refusals.contains(Refusal.CONFLICT) && refusedIds.length > 0,
        resolver.getUnmatchedIds(acceptedRows));
  }

  private long[] getUnacceptedIds() {
    long[] ids = new long[message.ids().length - acceptedRows.cardinality()];
    for (int index = 0, row = -1; index < ids.length; index++) {
      row = acceptedRows.nextClearBit(row + 1);
      ids[index] = message.ids()[row];
    }
    return ids;
  }
}
