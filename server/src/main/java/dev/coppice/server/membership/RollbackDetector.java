package dev.coppice.server.membership;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.coppice.protocol.cluster.Fact.Placement;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.protocol.message.Message;
import dev.coppice.server.message.NodeMessage.DiskPosition;
import dev.coppice.server.message.NodeMessage.WitnessReport;
import dev.coppice.server.message.NodeMessage.WitnessRequest;
import dev.coppice.server.persistence.NodeStore;
import dev.coppice.server.runtime.NodeContext;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Detects a disk that holds less than the node once announced, such as an old copy. Peers remember
 * the WAL position in each Raft message; a restarted node asks these witnesses before it votes or
 * answers.
 *
 * <p>A node whose files {@linkplain NodeStore#isCopy were copied} waits for every witness. Any
 * other must serve while a peer is down, so after a timeout one answer is enough. A witness that
 * was silent refuses every message of a run that claims too little, so the two never form a
 * majority.
 *
 * <p>A copy that is current then has every witness save a later position, so that each of them
 * would detect a return to the original, whose files look untouched.
 */
public final class RollbackDetector {
  private static final Logger LOGGER = LoggerFactory.getLogger(RollbackDetector.class);
  private static final long SILENT_WITNESS_TIMEOUT_NANOS = MILLISECONDS.toNanos(1500);
  private static final long RETRY_DELAY_NANOS = MILLISECONDS.toNanos(100);
  private static final long REQUEST_TIMEOUT_NANOS = SECONDS.toNanos(2);
  private static final long WARNING_INTERVAL_NANOS = SECONDS.toNanos(30);

  /** Lets a witness that is busy with its own start stay silent for longer than usual. */
  private static final int ASSUMED_FAILURE_COUNT = 4;

  /** One request to all witnesses, which is repeated until enough of them have answered. */
  private record Round(
      WitnessRequest request,
      long[] storedGroupIds,
      long deadlineNanos,
      LongSet answeredNodeIds,
      Runnable onDone) {}

  private final NodeContext context;
  private final NodeStore store;
  private final Runnable onRollback;
  private long nextWarningNanos;
  private boolean isRollbackDetected;

  public RollbackDetector(NodeContext context, NodeStore store, Runnable onRollback) {
    this.context = context;
    this.store = store;
    this.onRollback = onRollback;
  }

  /** Runs {@code onPassed} once the node may start the replicas of {@code storedGroupIds}. */
  public void checkDisk(long[] storedGroupIds, Runnable onPassed) {
    Runnable complete =
        () -> store.completeRollbackCheck(() -> context.scheduler().defer(onPassed));
    if (store.isCopy()) {
      startRound(
          null,
          storedGroupIds,
          () ->
              store.supersedeOriginal(position -> startRound(position, storedGroupIds, complete)));
    } else if (store.isRestart()) {
      startRound(null, storedGroupIds, complete);
    } else {
      complete.run();
    }
  }

  /** Answers as a witness, which a node does before its own check has passed. */
  public static void answerRequest(
      NodeStore store, WitnessRequest request, Consumer<Message> reply) {
    var report = new WitnessReport(store.getWitnessedPosition(request.nodeId()));
    if (request.position() == null) {
      reply.accept(report);
    } else {
      store.witness(request.position());
      store.saveWitnessedPositions();
      store.whenAllDurable(() -> reply.accept(report));
    }
  }

  /**
   * Records a peer's position. Returns false, and tells the peer, if an earlier run of it claimed
   * more.
   */
  public boolean witness(DiskPosition position) {
    DiskPosition known = store.getWitnessedPosition(position.nodeId());
    if (isRollback(position, known)) {
      context.sendToNode(position.nodeId(), new WitnessReport(known));
      return false;
    }
    store.witness(position);
    return true;
  }

  public void checkReport(WitnessReport report) {
    if (isRollback(store.getPosition(), report.position())) {
      isRollbackDetected = true;
      onRollback.run();
    }
  }

  private static boolean isRollback(DiskPosition current, DiskPosition witnessed) {
    return current.nodeId() == witnessed.nodeId()
        && current.bootId() != witnessed.bootId()
        && current.bootSequence() < witnessed.durableSequence();
  }

  private void startRound(@Nullable DiskPosition position, long[] storedGroupIds, Runnable onDone) {
    askWitnesses(
        new Round(
            new WitnessRequest(context.nodeId(), position),
            storedGroupIds,
            context.nanoTime() + SILENT_WITNESS_TIMEOUT_NANOS,
            new LongOpenHashSet(),
            onDone));
  }

  private void askWitnesses(Round round) {
    if (isRollbackDetected) {
      return;
    }
    Map<Long, String> silentWitnesses = findSilentWitnesses(round);
    boolean isOverdue = context.nanoTime() > round.deadlineNanos();
    if (silentWitnesses.isEmpty()
        || (isOverdue && !store.isCopy() && !round.answeredNodeIds().isEmpty())) {
      round.onDone().run();
      return;
    }
    if (isOverdue) {
      logWaiting(silentWitnesses);
      // A witness may have changed its address, or have been replaced in its groups.
      context.synchronizer().refresh(null);
    }
    silentWitnesses.forEach(
        (nodeId, address) ->
            context
                .rpc()
                .call(
                    address,
                    round.request(),
                    REQUEST_TIMEOUT_NANOS,
                    ASSUMED_FAILURE_COUNT,
                    reply -> handleReply(round, nodeId, address, reply)));
    context.scheduler().schedule(RETRY_DELAY_NANOS, () -> askWitnesses(round));
  }

  private void handleReply(Round round, long nodeId, String address, Message reply) {
    if (!(reply instanceof WitnessReport report)) {
      return;
    }
    checkReport(report);
    if (store.isCopy() && !isRollbackDetected) {
      // The witness may know of groups that this node joined after the copy was made.
      context.synchronizer().sync(address, () -> round.answeredNodeIds().add(nodeId));
    } else {
      round.answeredNodeIds().add(nodeId);
    }
  }

  /**
   * Returns the addresses, by node id, of the other voters that have not answered: those of the
   * directory, of the stored groups and of the groups that the map places on this node.
   */
  private Map<Long, String> findSilentWitnesses(Round round) {
    Stream<Placement> storedPlacements =
        LongStream.concat(LongStream.of(Ids.DIRECTORY), Arrays.stream(round.storedGroupIds()))
            .mapToObj(context.map()::getPlacement)
            .filter(Objects::nonNull);
    Stream<Placement> assignedPlacements =
        context.map().getActivePlacements().stream()
            .filter(placement -> placement.hasNode(context.nodeId()));
    var addresses = new LinkedHashMap<Long, String>();
    Stream.concat(storedPlacements, assignedPlacements)
        .flatMapToLong(placement -> Arrays.stream(placement.voterNodeIds()))
        .filter(nodeId -> nodeId != context.nodeId() && !round.answeredNodeIds().contains(nodeId))
        // A replaced node has no address, and gets no entry.
        .forEach(nodeId -> addresses.computeIfAbsent(nodeId, context.map()::getAddress));
    return addresses;
  }

  private void logWaiting(Map<Long, String> silentWitnesses) {
    if (context.nanoTime() < nextWarningNanos) {
      return;
    }
    nextWarningNanos = context.nanoTime() + WARNING_INTERVAL_NANOS;
    if (store.isCopy()) {
      LOGGER.warn(
          "The data directory was copied, restored or upgraded, so the node waits until {} confirm"
              + " that it is current. If they are lost and it is certainly current, create the file"
              + " store/{} in it and restart the node.",
          silentWitnesses.values(),
          NodeStore.ACCEPT_COPY_FILE);
    } else {
      LOGGER.warn(
          "Waiting until one of {} confirms that the data directory is current",
          silentWitnesses.values());
    }
  }
}
