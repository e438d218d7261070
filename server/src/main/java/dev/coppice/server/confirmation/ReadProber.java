package dev.coppice.server.confirmation;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;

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
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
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

    /** Any voter's answer will probably do, because no write is in flight or the reader leads. */
    private boolean acceptsFollower;

    private boolean isDone;

    CellProbe(long label, ProbeState reader, ProbeRound answers, Listener listener) {
      this.label = label;
      this.reader = reader;
      this.answers = answers;
      this.listener = listener;
    }
  }

  private static final long NOT_WAITING = Long.MAX_VALUE;

  /** For up to this long after a probe has met a write, the cell's probes prefer its leader. */
  private static final long WRITE_MEMORY_NANOS = SECONDS.toNanos(10);

  // The criteria for choosing a voter, the most important first.
  private static final int HEALTHY_RANK = 1 << 30;
  private static final int TIMELY_RANK = 1 << 29;
  private static final int NEEDED_LEADER_RANK = 1 << 28;
  private static final int SHARED_MESSAGE_RANK = 1 << 27;
  private static final int RANK_PER_HOSTED_CELL = 4;
  private static final int LEADER_RANK = 2;
  private static final int BLOCK_VOTER_RANK = 1;

  private static final class Peer {
    final long nodeId;
    List<CellProbe> unsentProbes = new ArrayList<>();
    @Nullable PeerState state;
    long checkNanos = Long.MIN_VALUE;
    long unansweredSinceNanos = NOT_WAITING;

    /** The due probes that this node could answer, of those that accept a follower. */
    int hostedCount;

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

  /** The probes that accept a follower. They get their voters together, just before sending. */
  private final List<CellProbe> dueProbes = new ArrayList<>();

  private final LongSet writtenLabels = new LongOpenHashSet();
  private long writtenLabelsExpiryNanos;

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
  void askMajority(CellProbe probe, long appliedIndex, long nowNanos) {
    if (nowNanos >= writtenLabelsExpiryNanos) {
      writtenLabelsExpiryNanos = nowNanos + WRITE_MEMORY_NANOS;
      writtenLabels.clear();
    }
    ProbeAnswer ownAnswer = probe.reader.answer();
    probe.acceptsFollower =
        ownAnswer.isLeader()
            || (appliedIndex >= ownAnswer.index() && !writtenLabels.contains(probe.label));
    if (probe.answers.getMissingCount() == 0) {
      completeProbe(probe);
    } else if (probe.acceptsFollower) {
      dueProbes.add(probe);
    } else {
      askMissingVoters(probe, nowNanos);
    }
  }

  /** Approximates the smallest set of nodes that can answer the due probes. */
  private void assignDueProbes(long nowNanos) {
    dueProbes.forEach(probe -> addHostedCounts(probe, 1));
    for (CellProbe probe : dueProbes) {
      askMissingVoters(probe, nowNanos);
      addHostedCounts(probe, -1);
    }
    dueProbes.clear();
  }

  private void addHostedCounts(CellProbe probe, int addend) {
    for (long voter : probe.reader.configuration().voters()) {
      peersByNodeId.computeIfAbsent(Ids.getNodeId(voter), Peer::new).hostedCount += addend;
    }
  }

  private void askMissingVoters(CellProbe probe, long nowNanos) {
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
    assignDueProbes(nowNanos);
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
   * Prefers a voter that is not slow or cold, and answers in time. If writes are likely, the leader
   * comes next, because the index of another voter may be uncommitted. Then comes a node that gets
   * a message anyway, and then the one that can answer most of the other probes.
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
        int leaderRank = probe.acceptsFollower ? LEADER_RANK : NEEDED_LEADER_RANK;
        int rank =
            (context.rpc().shouldAvoid(requireNonNull(peer.state)) ? 0 : HEALTHY_RANK)
                + (nowNanos - peer.unansweredSinceNanos < hedgePolicy.getDelayNanos()
                    ? TIMELY_RANK
                    : 0)
                + (voters[index] == probe.reader.leaderId() ? leaderRank : 0)
                + (peer.unsentProbes.isEmpty() ? 0 : SHARED_MESSAGE_RANK)
                + peer.hostedCount * RANK_PER_HOSTED_CELL
                + (peer.nodeId == stripedNodeId ? 0 : BLOCK_VOTER_RANK);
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

  private void completeProbe(CellProbe probe) {
    if (probe.answers.getTargetIndex() != probe.reader.answer().index()) {
      writtenLabels.add(probe.label);
    }
    probe.isDone = true;
    probe.listener.onMajority(probe.answers);
  }

  private static void failProbe(CellProbe probe) {
    probe.isDone = true;
    probe.listener.onFailure();
  }
}
