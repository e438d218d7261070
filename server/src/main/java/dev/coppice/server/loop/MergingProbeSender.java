package dev.coppice.server.loop;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.coppice.protocol.runtime.Loop;
import dev.coppice.raft.probe.ProbeAnswer;
import dev.coppice.server.confirmation.ProbeSender;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;

/**
 * Lets the query loops of a node share their probes, of which each loop alone has too few to fill a
 * message. While one is in flight to a peer, those of all loops wait, and its reply sends them
 * together. So an idle node adds no delay, and a busy one sends a peer one probe per round trip.
 *
 * <p>A probe never joins a message that has already left, whose answers could precede its read.
 */
final class MergingProbeSender implements ProbeSender {
  /** Bounds the wait behind a probe whose peer, network or sending loop is slow. */
  static final long MAX_WAIT_NANOS = MILLISECONDS.toNanos(3);

  /** What the loops of one node share. Thread-safe. */
  static final class Peers {
    private final Map<Long, Peer> peersByNodeId = new ConcurrentHashMap<>();
  }

  private record Probe(Loop loop, long[] labels, Consumer<List<ProbeAnswer>> onAnswers) {}

  /** The probes of one node that have not been sent. */
  private static final class Peer {
    private List<Probe> waitingProbes = new ArrayList<>();

    /** The probes of the latest message, until its reply. */
    private List<Probe> sentProbes = List.of();

    private long waitEndNanos;

    /** Returns for how long the caller must set a timer, or 0 if it needs none. */
    synchronized long addProbe(Probe probe, long nowNanos) {
      waitingProbes.add(probe);
      return waitingProbes.size() == 1 ? Math.max(0, waitEndNanos - nowNanos) : 0;
    }

    /** Returns the probes that the caller must now send, which may be none. */
    synchronized List<Probe> takeDueProbes(long nowNanos) {
      if (nowNanos < waitEndNanos || waitingProbes.isEmpty()) {
        return List.of();
      }
      sentProbes = waitingProbes;
      waitingProbes = new ArrayList<>();
      waitEndNanos = nowNanos + MAX_WAIT_NANOS;
      return sentProbes;
    }

    @SuppressWarnings("ReferenceEquality") // The list identifies the message.
    synchronized void recordReply(List<Probe> probes) {
      if (probes == sentProbes) {
        sentProbes = List.of();
        waitEndNanos = 0;
      }
    }
  }

  private final Loop loop;
  private final Outbox outbox;
  private final Peers peers;
  private final ProbeSender sender;

  /** {@code outbox} and {@code sender} are those of {@code loop}. */
  MergingProbeSender(Loop loop, Outbox outbox, Peers peers, ProbeSender sender) {
    this.loop = loop;
    this.outbox = outbox;
    this.peers = peers;
    this.sender = sender;
  }

  @Override
  public void sendProbe(
      long nodeId, String address, long[] labels, Consumer<List<ProbeAnswer>> onAnswers) {
    Peer peer = peers.peersByNodeId.computeIfAbsent(nodeId, _ -> new Peer());
    long delayNanos = peer.addProbe(new Probe(loop, labels, onAnswers), loop.nanoTime());
    if (delayNanos > 0) {
      loop.schedule(delayNanos, () -> sendDueProbes(nodeId, address, peer));
    }
    sendDueProbes(nodeId, address, peer);
  }

  private void sendDueProbes(long nodeId, String address, Peer peer) {
    List<Probe> probes = peer.takeDueProbes(loop.nanoTime());
    if (probes.isEmpty()) {
      return;
    }
    var labels = new LongArrayList();
    probes.forEach(probe -> labels.addElements(labels.size(), probe.labels()));
    sender.sendProbe(
        nodeId,
        address,
        labels.toLongArray(),
        answers -> {
          peer.recordReply(probes);
          distributeAnswers(probes, answers);
          // The other input of this turn may add probes.
          loop.defer(() -> sendDueProbes(nodeId, address, peer));
        });
  }

  private void distributeAnswers(List<Probe> probes, List<ProbeAnswer> answers) {
    int offset = 0;
    for (Probe probe : probes) {
      List<ProbeAnswer> ownAnswers = answers.subList(offset, offset + probe.labels().length);
      offset += ownAnswers.size();
      if (probe.loop().equals(loop)) {
        probe.onAnswers().accept(ownAnswers);
      } else {
        outbox.submit(probe.loop(), () -> probe.onAnswers().accept(ownAnswers));
      }
    }
  }
}
