package dev.coppice.server.query;

import static dev.coppice.protocol.message.Limits.MAX_CELL_WAIT_NANOS;
import static java.util.Objects.requireNonNull;

import dev.coppice.geometry.LeafSet;
import dev.coppice.protocol.message.ClientMessage.ErrorReply;
import dev.coppice.protocol.message.ClientMessage.RedirectReply;
import dev.coppice.protocol.message.CollectionMessage.CollectionChanged;
import dev.coppice.protocol.message.ErrorCode;
import dev.coppice.protocol.message.Message;
import dev.coppice.protocol.rpc.GroupCaller;
import dev.coppice.protocol.rpc.HedgePolicy;
import dev.coppice.protocol.rpc.NoReply;
import dev.coppice.protocol.rpc.PeerState;
import dev.coppice.protocol.runtime.Scheduler;
import dev.coppice.server.confirmation.ScanConfirmer;
import dev.coppice.server.departure.QueryWindow;
import dev.coppice.server.message.ScanMessage.CellOutcome;
import dev.coppice.server.message.ScanMessage.ScanReply;
import dev.coppice.server.message.ScanMessage.ScanRequest;
import dev.coppice.server.query.NodeCover.Assignment;
import dev.coppice.server.query.QueryAttempt.RequestedCells;
import dev.coppice.server.query.scan.LocalScanner;
import dev.coppice.server.query.scan.LocalScanner.Readiness;
import dev.coppice.server.runtime.NodeContext;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Sends one query's cell reads, one request per node, with their hedges and retries. */
final class ScanDispatcher {
  /** The query. The dispatcher never calls it from within {@link #startReads}, except to ask. */
  interface Owner {
    ScanRequest createRequest(String address, RequestedCells cells, boolean isRetry, long nowNanos);

    /** Returns the estimated CPU time of one scan. */
    long getScanNanos();

    /**
     * Returns the {@code earlierRoundCount} of {@link LocalScanner#startScan} for {@code reads}.
     */
    long getEarlierRoundCount(List<CellRead> reads);

    /** Returns the same for a scan of the latest round, which may well be pruned. */
    long estimateRoundScanNanos();

    /** Takes the neighbors and departures of a reply, whichever reads it ends. */
    void mergeReply(ScanReply reply, long nowNanos);

    /** Continues after reads may have ended. */
    void advanceQuery();

    /** Ends the query, because the replicas of a needed cell are overloaded. */
    void refuseQuery();

    /** Returns the message that carries {@code request} to another node. */
    Message addRoute(ScanRequest request);

    /** Ends the query, because its name may have left the collection. */
    void redirectQuery(CollectionChanged change);
  }

  private final NodeContext context;
  private final GroupCaller caller;
  private final LocalScanner localScanner;
  private final Owner owner;
  private final LeafCoverage coverage;
  private final CellTimeouts timeouts;
  private final QueryWindow window;
  private final long deadlineNanos;
  private final List<Attempt> openAttempts = new ArrayList<>(2);
  private boolean isClosed;

  /** One request. */
  private static final class Attempt {
    final Assignment assignment;
    final int[] scanNumbers;
    final LeafSet[] expectedLeaves;
    final long sentNanos;
    int costClass;
    boolean isRetry;
    Scheduler.@Nullable Timer timer;
    @Nullable Runnable canceller;

    Attempt(Assignment assignment, long sentNanos) {
      this.assignment = assignment;
      this.sentNanos = sentNanos;
      scanNumbers = new int[assignment.reads.size()];
      expectedLeaves = new LeafSet[scanNumbers.length];
    }

    /** Returns the reads that no other attempt has ended. */
    List<CellRead> getPendingReads() {
      var reads = new ArrayList<CellRead>(scanNumbers.length);
      for (int index = 0; index < scanNumbers.length; index++) {
        CellRead read = assignment.reads.get(index);
        if (read.inFlightScanNumber == scanNumbers[index]) {
          reads.add(read);
        }
      }
      return reads;
    }
  }

  ScanDispatcher(QueryAttempt query, Owner owner, LeafCoverage coverage) {
    context = query.shared().context();
    caller = context.caller();
    localScanner = query.shared().localScanner();
    this.owner = owner;
    this.coverage = coverage;
    timeouts = query.timeouts();
    window = query.window();
    deadlineNanos = query.deadlineNanos();
  }

  /** Returns whether more than {@code count} requests still have reads that may be needed. */
  boolean hasMorePendingRequestsThan(int count) {
    return openAttempts.size() > count
        && openAttempts.stream()
            .filter(attempt -> !attempt.getPendingReads().isEmpty())
            .skip(count)
            .findAny()
            .isPresent();
  }

  /** Returns the largest number of this query's reads that are in flight at one node. */
  int getMaxReadCountPerNode() {
    var countsByPeer = new Object2IntOpenHashMap<PeerState>();
    int maxCount = 0;
    for (Attempt attempt : openAttempts) {
      PeerState peer = attempt.assignment.peer;
      maxCount =
          Math.max(maxCount, countsByPeer.mergeInt(peer, attempt.scanNumbers.length, Integer::sum));
    }
    return maxCount;
  }

  /** Reads the home cell locally if possible, because the client has chosen this node by load. */
  void startHomeRead(CellRead read, long nowNanos) {
    read.localReadiness = localScanner.getReadiness(read.label);
    if (read.localReadiness == Readiness.NOT_READY) {
      startReads(List.of(read), Integer.MAX_VALUE, nowNanos);
      return;
    }
    sendRequest(assignLocally(read, nowNanos), nowNanos);
  }

  /** Handles {@code reply} as that to a request for {@code read}. */
  void adoptHomeRead(CellRead read, HomeScan home, Message reply) {
    read.localReadiness = Readiness.READY;
    Attempt attempt = openAttempt(assignLocally(read, home.startNanos), home.startNanos);
    attempt.expectedLeaves[0] = home.expectedLeaves;
    handleReply(attempt, reply);
  }

  private Assignment assignLocally(CellRead read, long nowNanos) {
    prepareRead(read, nowNanos);
    var local =
        new Assignment(
            context.rpc().getPeer(requireNonNull(context.rpc().getLocalAddress())), true);
    local.addRead(read);
    return local;
  }

  /** Starts {@code reads}, or returns false if they need more than {@code maxNodeCount} nodes. */
  boolean startReads(List<CellRead> reads, int maxNodeCount, long nowNanos) {
    reads.forEach(read -> prepareRead(read, nowNanos));
    NodeCover cover = createCover(reads, nowNanos);
    if (cover.assignments.size() > maxNodeCount) {
      return false;
    }
    sendAll(cover, nowNanos);
    return true;
  }

  /** Ignores all further replies, and cancels the local scans that have not started. */
  void close() {
    isClosed = true;
    for (Attempt attempt : openAttempts) {
      cancelTimer(attempt);
      if (attempt.canceller != null) {
        attempt.canceller.run();
      }
    }
  }

  private void prepareRead(CellRead read, long nowNanos) {
    read.triedPeers.clear();
    read.startNanos = nowNanos;
    read.deadlineNanos = Math.min(deadlineNanos, nowNanos + timeouts.getTimeoutNanos(nowNanos));
    read.openAttemptCount = 0;
    read.noReplyCount = 0;
    read.refusalCount = 0;
    read.isRetry = false;
  }

  private NodeCover createCover(List<CellRead> reads, long nowNanos) {
    return new NodeCover(
        context, localScanner, reads, owner.estimateRoundScanNanos(), true, nowNanos);
  }

  private void sendAll(NodeCover cover, long nowNanos) {
    List<CellRead> idleReads = cover.unassignedReads;
    idleReads.removeIf(read -> read.openAttemptCount > 0);
    for (CellRead read : idleReads) {
      if (read.hasOverloadedReplica) {
        // The query waits at its client instead, and its other scans are not started.
        context.scheduler().defer(owner::refuseQuery);
        return;
      }
    }
    cover.assignments.forEach(assignment -> sendRequest(assignment, nowNanos));
    if (!idleReads.isEmpty()) {
      // A first attempt skips a local replica that is not ready; only a retry waits for it.
      boolean isFirst = idleReads.stream().noneMatch(read -> read.isRetry);
      long elapsedNanos = nowNanos - idleReads.getFirst().startNanos;
      scheduleTask(
          isFirst ? 0 : getBackoffNanos(idleReads.getFirst(), elapsedNanos / 4, nowNanos),
          () -> startNextRound(idleReads));
    }
  }

  private static long getBackoffNanos(CellRead read, long elapsedNanos, long nowNanos) {
    return Math.clamp(read.deadlineNanos - nowNanos, 0, HedgePolicy.getBackoffNanos(elapsedNanos));
  }

  private void startNextRound(List<CellRead> reads) {
    if (isClosed) {
      return;
    }
    long nowNanos = context.nanoTime();
    context.synchronizer().refresh(null);
    var retriedReads = new ArrayList<CellRead>();
    for (CellRead read : reads) {
      if (caller.isRetired(read.label)) {
        endAsRetired(read, null, nowNanos);
      } else if (timeouts.pollExpiry(read, nowNanos)) {
        endRead(read, null, caller.createTimeoutError(read.label, true));
      } else {
        read.triedPeers.clear();
        read.isRetry = true;
        retriedReads.add(read);
      }
    }
    sendAll(createCover(retriedReads, nowNanos), nowNanos);
    if (retriedReads.size() < reads.size()) {
      owner.advanceQuery();
    }
  }

  private Attempt openAttempt(Assignment assignment, long nowNanos) {
    var attempt = new Attempt(assignment, nowNanos);
    for (int index = 0; index < attempt.scanNumbers.length; index++) {
      CellRead read = assignment.reads.get(index);
      attempt.scanNumbers[index] = read.inFlightScanNumber;
      read.triedPeers.add(assignment.peer);
      read.openAttemptCount++;
    }
    openAttempts.add(attempt);
    return attempt;
  }

  private void sendRequest(Assignment assignment, long nowNanos) {
    Attempt attempt = openAttempt(assignment, nowNanos);
    int count = assignment.reads.size();
    long[] labels = new long[count];
    double[] lowerBounds = new double[count];
    long[] leafDigests = new long[count];
    boolean isRetry = false;
    int noReplyCount = 0;
    for (int index = 0; index < count; index++) {
      CellRead read = assignment.reads.get(index);
      labels[index] = read.label;
      lowerBounds[index] = read.lowerBound;
      attempt.expectedLeaves[index] = coverage.getExpectedLeaves(read.label);
      leafDigests[index] = attempt.expectedLeaves[index].getDigest();
      isRetry |= read.isRetry;
      noReplyCount = Math.max(noReplyCount, read.noReplyCount);
    }
    ScanRequest request =
        owner.createRequest(
            assignment.peer.getAddress(),
            new RequestedCells(labels, lowerBounds, leafDigests),
            isRetry,
            nowNanos);
    attempt.costClass = request.costClass();
    attempt.isRetry = isRetry;
    if (assignment.needsTimer) {
      setTimer(
          attempt,
          caller.getHedgePolicy().getDelayNanos()
              + (request.costClass() == 0 ? 0 : 4L * count * owner.getScanNanos()));
    }
    if (assignment.isLocal) {
      attempt.canceller =
          localScanner.startScan(
              request,
              /* provisionalReply= */ null,
              isRetry ? ScanConfirmer.NEW_ROUND : owner.getEarlierRoundCount(assignment.reads),
              reply -> handleReply(attempt, reply));
    } else {
      context
          .rpc()
          .call(
              assignment.peer.getAddress(),
              owner.addRoute(request),
              timeouts.getRequestTimeoutNanos(nowNanos),
              noReplyCount,
              reply -> handleReply(attempt, reply));
    }
  }

  private void setTimer(Attempt attempt, long delayNanos) {
    attempt.timer = scheduleTask(delayNanos, () -> checkAttempt(attempt));
  }

  /** Runs {@code task} after {@code delayNanos}, or at the query's deadline if that is earlier. */
  private Scheduler.Timer scheduleTask(long delayNanos, Runnable task) {
    return context
        .scheduler()
        .schedule(Math.min(delayNanos, Math.max(0, deadlineNanos - context.nanoTime())), task);
  }

  private static void cancelTimer(Attempt attempt) {
    if (attempt.timer != null) {
      attempt.timer.cancel();
    }
  }

  /** Repeats a slow attempt's reads on other replicas, or fails them at their deadline. */
  private void checkAttempt(Attempt attempt) {
    long nowNanos = context.nanoTime();
    List<CellRead> reads = attempt.getPendingReads();
    boolean hasExpiredRead = false;
    for (CellRead read : reads) {
      if (!attempt.isRetry
          && attempt.sentNanos == read.startNanos
          && (attempt.assignment.isLocal || !attempt.assignment.peer.isUnresponsive(nowNanos))) {
        timeouts.extendSlowRead(read, nowNanos);
      }
      if (timeouts.pollExpiry(read, nowNanos)) {
        hasExpiredRead = true;
        endRead(read, null, caller.createTimeoutError(read.label, nowNanos < deadlineNanos));
      }
    }
    reads.removeIf(read -> read.inFlightScanNumber == 0);
    if (!reads.isEmpty()) {
      setTimer(attempt, getBackoffNanos(reads.getFirst(), nowNanos - attempt.sentNanos, nowNanos));
      PeerState peer = attempt.assignment.peer;
      // Of several open attempts of a read, only the latest is hedged.
      reads.removeIf(
          read ->
              read.openAttemptCount > 1
                  && !read.triedPeers.isEmpty()
                  && !read.triedPeers.getLast().equals(peer));
      // A handshake would add load to a node that is only slow.
      HedgePolicy policy = caller.getHedgePolicy();
      boolean isStopped = attempt.assignment.isLocal || policy.isStopped(peer, nowNanos);
      var cover =
          new NodeCover(
              context,
              localScanner,
              reads,
              owner.estimateRoundScanNanos(),
              /* mayConnect= */ isStopped,
              nowNanos);
      if (!cover.assignments.isEmpty() && (isStopped || policy.tryAcquireToken())) {
        cover.assignments.forEach(assignment -> sendRequest(assignment, nowNanos));
      }
      if (nowNanos - attempt.sentNanos > MAX_CELL_WAIT_NANOS / 8) {
        // The replicas that failed earlier may have recovered.
        cover.unassignedReads.forEach(read -> read.triedPeers.retainAll(List.of(peer)));
      }
    }
    if (hasExpiredRead) {
      owner.advanceQuery();
    }
  }

  private void handleReply(Attempt attempt, Message reply) {
    if (isClosed) {
      return;
    }
    long nowNanos = context.nanoTime();
    openAttempts.remove(attempt);
    cancelTimer(attempt);
    String address = attempt.assignment.peer.getAddress();
    List<CellOutcome> outcomes = List.of();
    if (reply instanceof CollectionChanged change) {
      owner.redirectQuery(change);
      return;
    }
    if (reply instanceof ScanReply scanReply) {
      if (!attempt.assignment.isLocal) {
        window.recordCursor(address, scanReply);
        caller.getHedgePolicy().recordAnswer(nowNanos - attempt.sentNanos);
        if (attempt.costClass == 0) {
          attempt.assignment.peer.recordScanDelay(scanReply.delayNanos(), nowNanos);
        }
      }
      owner.mergeReply(scanReply, nowNanos);
      outcomes = scanReply.cells();
      if (endMatchingReads(attempt, scanReply)) {
        owner.advanceQuery();
        return;
      }
    }
    var outcomesByLabel = new Long2ObjectOpenHashMap<CellOutcome>(outcomes.size());
    outcomes.forEach(outcome -> outcomesByLabel.put(outcome.label(), outcome));
    var retriedReads = new ArrayList<CellRead>(0);
    for (CellRead read : attempt.getPendingReads()) {
      read.openAttemptCount--;
      CellOutcome outcome = outcomesByLabel.get(read.label);
      Message failure =
          !(reply instanceof ScanReply) ? reply : outcome == null ? null : outcome.failure();
      if (failure == null) {
        // Without an outcome, the reply's neighbors have excluded the cell.
        if (outcome != null) {
          window.checkReply((ScanReply) reply);
          coverage.recordLeaves(read, new LeafSet(outcome.leafIds()));
        }
        endRead(read, address, null);
      } else if (handleFailure(read, failure, address, nowNanos)) {
        read.isRetry = true;
        retriedReads.add(read);
      }
    }
    if (!retriedReads.isEmpty()) {
      sendAll(createCover(retriedReads, nowNanos), nowNanos);
    }
    owner.advanceQuery();
  }

  /** Ends the reads whose cells own the expected leaves, and returns whether those were all. */
  private boolean endMatchingReads(Attempt attempt, ScanReply reply) {
    for (int index : reply.matchingCellIndexes()) {
      CellRead read = attempt.assignment.reads.get(index);
      if (read.inFlightScanNumber == attempt.scanNumbers[index]) {
        window.checkReply(reply);
        read.openAttemptCount--;
        coverage.recordLeaves(read, attempt.expectedLeaves[index]);
        endRead(read, attempt.assignment.peer.getAddress(), null);
      }
    }
    return reply.matchingCellIndexes().length == attempt.scanNumbers.length;
  }

  /** Ends {@code read}, or returns true if another replica should be asked. */
  private boolean handleFailure(CellRead read, Message failure, String address, long nowNanos) {
    switch (failure) {
      case RedirectReply redirect -> {
        caller.learnRedirect(redirect, address);
        if (caller.isRetired(read.label)) {
          endAsRetired(read, address, nowNanos);
          return false;
        }
      }
      // A refused hedge says nothing about the scan that is running.
      case ErrorReply error
          when error.code() == ErrorCode.OVERLOADED
              && timeouts.awaitsSlowScans
              && read.openAttemptCount > 0 -> {
        return false;
      }
      case ErrorReply error -> {
        boolean isRetryable =
            error.code() == ErrorCode.UNAVAILABLE || error.code() == ErrorCode.OVERLOADED;
        if (!isRetryable || ++read.refusalCount >= GroupCaller.MAX_UNAVAILABLE_COUNT) {
          timeouts.recordOutage(read);
          endRead(read, address, error);
          return false;
        }
      }
      case NoReply _ -> read.noReplyCount++;
      default -> {}
    }
    if (timeouts.pollExpiry(read, nowNanos)) {
      endRead(read, null, caller.createTimeoutError(read.label, true));
      return false;
    }
    return true;
  }

  /** A node that is cut off cannot learn a retired cell's successor. The client asks another. */
  private void endAsRetired(CellRead read, @Nullable String address, long nowNanos) {
    if (read.firstRedirectNanos == 0) {
      read.firstRedirectNanos = nowNanos;
    }
    endRead(
        read,
        address,
        nowNanos - read.firstRedirectNanos <= timeouts.timeoutNanos
            ? null
            : new ErrorReply(
                ErrorCode.UNAVAILABLE,
                "no node that answers knows the successor of cell " + read.label));
  }

  private static void endRead(CellRead read, @Nullable String address, @Nullable ErrorReply error) {
    read.inFlightScanNumber = 0;
    read.address = address;
    read.isSynced = false;
    read.failure = error;
  }
}
