package dev.coppice.server.write.relay;

import static dev.coppice.server.write.relay.RelayChooser.RETENTION_NANOS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;

import dev.coppice.protocol.cluster.CollectionRecord;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.protocol.message.ClientMessage.ErrorReply;
import dev.coppice.protocol.message.ClientMessage.PingReply;
import dev.coppice.protocol.message.ClientMessage.PingRequest;
import dev.coppice.protocol.message.ClientMessage.RedirectReply;
import dev.coppice.protocol.message.ErrorCode;
import dev.coppice.protocol.message.Message;
import dev.coppice.protocol.rpc.ClusterMap;
import dev.coppice.protocol.rpc.GroupCaller.Outcome;
import dev.coppice.protocol.runtime.Backoff;
import dev.coppice.protocol.runtime.Scheduler;
import dev.coppice.server.message.CellWriteMessage.CellWrite;
import dev.coppice.server.message.CellWriteMessage.CellWriteReply;
import dev.coppice.server.message.CellWriteMessage.MergeableCall;
import dev.coppice.server.message.CellWriteMessage.QuorumProbe;
import dev.coppice.server.runtime.NodeContext;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Sends probes and writes to a cell's leader, through a relay if the cell's last reply named some,
 * or if this node has no connection to the leader of a cell in a large cluster.
 *
 * <p>A late reply is repeated elsewhere only if the relay also ignores a ping. Repeating the calls
 * that a slow leader delays would add to its load.
 */
public final class CellCaller {
  /** A larger write amortizes its own message. */
  private static final long MAX_RELAYED_BYTES = 32 << 10;

  /** The wait for a reply before a ping, and then for that ping's reply. */
  private static final long CHECK_INTERVAL_NANOS = MILLISECONDS.toNanos(60);

  private static final long MIN_OVERLOAD_BACKOFF_NANOS = MILLISECONDS.toNanos(25);
  private static final long MAX_OVERLOAD_BACKOFF_NANOS = MILLISECONDS.toNanos(800);

  /** A sender without a connection to the leader opens one for one call in this many. */
  private static final int CALLS_PER_DIAL = 32;

  private record Relays(long[] nodeIds, long expiryNanos) {}

  private final NodeContext context;
  private final Long2ObjectMap<Relays> relaysByLabel = new Long2ObjectOpenHashMap<>();

  /** Until when each relay that has failed a call is skipped. */
  private final Map<String, Long> retryNanosByAddress = new HashMap<>();

  public CellCaller(NodeContext context) {
    this.context = context;
    context.scheduler().scheduleRepeating(MINUTES.toNanos(1), this::removeExpiredEntries);
  }

  /** Asks the cell to confirm its majority. {@code onDone} runs in a later turn. */
  public void probeCell(long label, long deadlineNanos, Consumer<Outcome> onDone) {
    new Call(new MergeableCall(label, null), deadlineNanos, onDone).startAttempt();
  }

  /** Sends {@code write} until it is answered. {@code onDone} runs in a later turn. */
  public void sendWrite(CellWrite write, long deadlineNanos, Consumer<Outcome> onDone) {
    var call = new Call(new MergeableCall(write.groupId(), write), deadlineNanos, onDone);
    if (write.changes().estimateBytes() > MAX_RELAYED_BYTES) {
      call.callLeader();
    } else {
      call.startAttempt();
    }
  }

  /** Ranks the relays by a hash, so that the senders of a failed one spread over the others. */
  private @Nullable String chooseRelay(long label) {
    Relays relays = relaysByLabel.get(label);
    long nowNanos = context.nanoTime();
    long[] nodeIds =
        relays != null && nowNanos < relays.expiryNanos()
            ? relays.nodeIds()
            : findRelaysInsteadOfHandshakes(label);
    String chosenAddress = null;
    long maxRank = Long.MIN_VALUE;
    for (long nodeId : nodeIds) {
      long rank = HashCommon.murmurHash3(HashCommon.mix(context.nodeId()) + nodeId);
      String address = context.map().getAddress(nodeId);
      if (rank >= maxRank
          && address != null
          && retryNanosByAddress.getOrDefault(address, nowNanos) <= nowNanos
          && !context.rpc().getPeer(address).isUnresponsive(nowNanos)
          && !context.rpc().shouldAvoid(context.rpc().getPeer(address))) {
        maxRank = rank;
        chosenAddress = address;
      } else if (rank >= maxRank && address != null) {
        // Only an answer ends the peer's state of being unresponsive.
        context.rpc().pingPeer(context.rpc().getPeer(address));
      }
    }
    return chosenAddress;
  }

  /**
   * Returns the nodes that the leader would name, if a direct call needs new connections. The cell
   * may have just become hot, and the handshakes of all shard leaders would stall its voters.
   */
  private long[] findRelaysInsteadOfHandshakes(long label) {
    ClusterMap map = context.map();
    CollectionRecord collection = map.getCollections().findRecord(Ids.getCollectionId(label));
    return collection != null
            && RelayChooser.hasManySenders(map, collection.spec().shardCount())
            && !context.caller().isLeaderConnected(label)
            && context.scheduler().getRandom().nextInt(CALLS_PER_DIAL) > 0
        ? RelayChooser.chooseRelays(map, label)
        : new long[0];
  }

  private void removeExpiredEntries() {
    long nowNanos = context.nanoTime();
    relaysByLabel.values().removeIf(relays -> relays.expiryNanos() <= nowNanos);
    retryNanosByAddress.values().removeIf(retryNanos -> retryNanos <= nowNanos);
  }

  private final class Call {
    private final MergeableCall message;
    private final long deadlineNanos;
    private final Consumer<Outcome> onDone;
    private final Backoff overloadBackoff =
        new Backoff(MIN_OVERLOAD_BACKOFF_NANOS, MAX_OVERLOAD_BACKOFF_NANOS);

    Call(MergeableCall message, long deadlineNanos, Consumer<Outcome> onDone) {
      this.message = message;
      this.deadlineNanos = deadlineNanos;
      this.onDone = onDone;
    }

    void startAttempt() {
      String address = context.nanoTime() < deadlineNanos ? chooseRelay(message.label()) : null;
      if (address == null) {
        callLeader();
      } else {
        new RelayAttempt(this, address).sendRequest();
      }
    }

    void callLeader() {
      CellWrite write = message.write();
      Message request =
          write != null
              ? write
              : new QuorumProbe(message.label(), /* requestsCellWriteReply= */ true);
      context.caller().callLeader(message.label(), () -> request, deadlineNanos, this::finishCall);
    }

    /** {@code reply} is null if the relay has ignored a ping. */
    void handleRelayReply(String address, @Nullable Message reply) {
      switch (reply) {
        case CellWriteReply applied -> finishCall(new Outcome(applied, address, true));
        case ErrorReply error when error.code() == ErrorCode.OVERLOADED ->
            context
                .scheduler()
                .schedule(
                    overloadBackoff.recordFailure(context.scheduler().getRandom()),
                    this::startAttempt);
        // The cell has retired, or this node's map is outdated.
        case RedirectReply _ -> bypassRelays();
        case ErrorReply error when error.code() == ErrorCode.INVALID_ARGUMENT -> bypassRelays();
        case null, default -> {
          retryNanosByAddress.put(address, context.nanoTime() + RETENTION_NANOS);
          startAttempt();
        }
      }
    }

    private void bypassRelays() {
      relaysByLabel.remove(message.label());
      callLeader();
    }

    private void finishCall(Outcome outcome) {
      if (outcome.reply() instanceof CellWriteReply reply && reply.relayNodeIds().length > 0) {
        relaysByLabel.put(
            message.label(),
            new Relays(reply.relayNodeIds(), context.nanoTime() + RETENTION_NANOS));
      } else {
        relaysByLabel.remove(message.label());
      }
      onDone.accept(outcome);
    }
  }

  private final class RelayAttempt {
    private final Call call;
    private final String address;
    private Scheduler.Timer timer;
    private boolean isPingPending;
    private boolean isEnded;

    RelayAttempt(Call call, String address) {
      this.call = call;
      this.address = address;
      timer = context.scheduler().schedule(CHECK_INTERVAL_NANOS, this::checkRelay);
    }

    void sendRequest() {
      context
          .rpc()
          .call(address, call.message, call.deadlineNanos - context.nanoTime(), this::endAttempt);
    }

    private void checkRelay() {
      if (isPingPending) {
        endAttempt(null);
        return;
      }
      isPingPending = true;
      context
          .rpc()
          .call(
              address,
              new PingRequest(),
              CHECK_INTERVAL_NANOS,
              reply -> isPingPending &= !(reply instanceof PingReply));
      timer = context.scheduler().schedule(CHECK_INTERVAL_NANOS, this::checkRelay);
    }

    private void endAttempt(@Nullable Message reply) {
      if (!isEnded) {
        isEnded = true;
        timer.cancel();
        call.handleRelayReply(address, reply);
      }
    }
  }
}
