package dev.coppice.server.confirmation;

import static java.util.Objects.requireNonNull;

import dev.coppice.protocol.cluster.Ids;
import dev.coppice.protocol.rpc.HedgePolicy;
import dev.coppice.protocol.rpc.PeerState;
import dev.coppice.raft.probe.ProbeAnswer;
import dev.coppice.raft.probe.ProbeRound;
import dev.coppice.raft.probe.ProbeState;
import dev.coppice.server.replica.restart.InstanceCheck;
import dev.coppice.server.runtime.Counters.Counter;
import dev.coppice.server.runtime.NodeContext;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Chooses the voters that one event loop probes, and sends each node one message for all cells. */
final class ReadProber {
  /** Receives the result of a {@link CellProbe}, at most once. */
  interface Listener {
    void onMajority(ProbeRound answers);

    /** The voters that respond may not suffice, or have another configuration. */
    void onFailure();
  }

  /** The probes of one round of one cell. */
  static final class CellProbe {
    private final long label;
    private final ProbeState reader;
    private final ProbeRound answers;
    private final Listener listener;

    /** One bit for each index into the voters. */
    private long askedMask;

    private boolean isDone;

    CellProbe(long label, ProbeState reader, ProbeRound answers, Listener listener) {
      this.label = label;
      this.reader = reader;
      this.answers = answers;
      this.listener = listener;
    }
  }

  private static final long NOT_WAITING = Long.MAX_VALUE;

  private static final class Peer {
    final long nodeId;
    List<CellProbe> unsentProbes = new ArrayList<>();
    @Nullable PeerState state;
    long checkNanos = Long.MIN_VALUE;
    long unansweredSinceNanos = NOT_WAITING;

    Peer(long nodeId) {
      this.nodeId = nodeId;
    }
  }

  private final NodeContext context;
  private final HedgePolicy hedgePolicy;
  private final InstanceCheck instanceCheck;
  private final ProbeSender sender;
  private final Long2ObjectMap<Peer> peersByNodeId = new Long2ObjectOpenHashMap<>();
  private final List<Peer> duePeers = new ArrayList<>();

  ReadProber(
      NodeContext context,
      HedgePolicy hedgePolicy,
      InstanceCheck instanceCheck,
      ProbeSender sender) {
    this.sender = sender;
    this.instanceCheck = instanceCheck;
    this.context = context;
    this.hedgePolicy = hedgePolicy;
  }

  /** Queues probes for as few voters as complete a majority. */
  void askMajority(CellProbe probe, long nowNanos) {
    if (probe.answers.getMissingCount() == 0) {
      completeProbe(probe);
    }
    for (int count = probe.answers.getMissingCount(); count > 0 && !probe.isDone; count--) {
      if (!askBestVoter(probe, nowNanos)) {
        failProbe(probe);
      }
    }
  }

  /** Queues probes for all other responsive voters, and returns whether there was one. */
  boolean askRemainingVoters(CellProbe probe, long nowNanos) {
    boolean hasAsked = false;
    while (!probe.isDone && askBestVoter(probe, nowNanos)) {
      context.counters().increment(Counter.READ_PROBES_HEDGED);
      hasAsked = true;
    }
    return hasAsked;
  }

  /** Sends the queued probes, and returns the number of messages. */
  int sendProbes(long nowNanos) {
    int messageCount = duePeers.size();
    for (Peer peer : duePeers) {
      List<CellProbe> probes = peer.unsentProbes;
      peer.unsentProbes = new ArrayList<>(probes.size());
      peer.unansweredSinceNanos = Math.min(peer.unansweredSinceNanos, nowNanos);

      long[] labels = new long[probes.size()];

      for (int index = 0; index < labels.length; index++) {
        labels[index] = probes.get(index).label;
      }
      sender.sendProbe(
          peer.nodeId,
          requireNonNull(peer.state).getAddress(),
          labels,
          answers -> handleAnswers(peer, probes, answers));
    }
    duePeers.clear();

    return messageCount;
  }

  /**
   * Prefers a voter that is not slow or cold, and answers in time; then the leader, because the
   * index of another voter may be uncommitted; then a block voter, which has many of this node's
   * cells; then a node that gets a message anyway.
   */
  private boolean askBestVoter(CellProbe probe, long nowNanos) {
    long[] voters = probe.reader.configuration().voters();
    Peer best = null;
    int bestIndex = 0;
    int bestRank = 0;
    long stripedNodeId = context.map().findStripedNodeId(probe.label);
    for (int index = 0; index < voters.length; index++) {
      boolean isOpen =
          (probe.askedMask & 1L << index) == 0 && voters[index] != probe.reader.answer().memberId();
      Peer peer = isOpen ? findResponsivePeer(Ids.getNodeId(voters[index]), nowNanos) : null;
      if (peer != null) {
        int rank =
            (context.rpc().shouldAvoid(requireNonNull(peer.state)) ? 0 : 16)
                + (nowNanos - peer.unansweredSinceNanos < hedgePolicy.getDelayNanos() ? 8 : 0)
                + (voters[index] == probe.reader.leaderId() ? 4 : 0)
                + (peer.nodeId != stripedNodeId ? 2 : 0)
                + (peer.unsentProbes.isEmpty() ? 0 : 1);
        if (best == null || rank > bestRank) {
          best = peer;
          bestIndex = index;
          bestRank = rank;
        }
      }
    }
    if (best == null) {
      return false;
    }
    probe.askedMask |= 1L << bestIndex;
    if (best.unsentProbes.isEmpty()) {
      duePeers.add(best);
    }
    best.unsentProbes.add(probe);
    return true;
  }

  private @Nullable Peer findResponsivePeer(long nodeId, long nowNanos) {
    Peer peer = peersByNodeId.computeIfAbsent(nodeId, Peer::new);
    if (peer.unsentProbes.isEmpty() && peer.checkNanos != nowNanos) {
      peer.checkNanos = nowNanos;
      peer.state = context.caller().getSelector().findResponsivePeer(nodeId, nowNanos);
    }
    return peer.state == null ? null : peer;
  }

  private void handleAnswers(Peer peer, List<CellProbe> probes, List<ProbeAnswer> answers) {
    long nowNanos = context.nanoTime();
    peer.unansweredSinceNanos = NOT_WAITING;
    for (int index = 0; index < probes.size(); index++) {
      CellProbe probe = probes.get(index);
      ProbeAnswer answer = answers.get(index);
      if (probe.isDone) {
        continue;
      }
      if (instanceCheck.hasOtherInstance()) {
        // The round has this process's own answer, which may be from a memory snapshot.
        failProbe(probe);
      } else if (probe.answers.addAnswer(answer)) {
        if (probe.answers.getMissingCount() == 0) {
          completeProbe(probe);
        }
      } else if (!answer.equals(ProbeAnswer.NONE) || !askRemainingVoters(probe, nowNanos)) {
        failProbe(probe);
      }
    }
    sendProbes(nowNanos);
  }

  private static void completeProbe(CellProbe probe) {
    probe.isDone = true;
    probe.listener.onMajority(probe.answers);
  }

  private static void failProbe(CellProbe probe) {
    probe.isDone = true;
    probe.listener.onFailure();
  }
}
