package dev.coppice.server.loop;

import dev.coppice.protocol.cluster.Fact.NodeRecord;
import dev.coppice.protocol.map.MapFeed;
import dev.coppice.protocol.message.MapMessage.MapDelta;
import dev.coppice.protocol.runtime.Loop;
import dev.coppice.protocol.runtime.Transport;
import dev.coppice.server.runtime.Counters;
import java.util.List;

/**
 * The query loops of a node, as its owner thread sees them. They let a node serve queries on more
 * cores than one thread can keep busy.
 *
 * <p>They own all inbound connections. Each runs a query from its request to its reply if the home
 * cell is local, published and cheap to scan. Every other request reaches the owner thread as if
 * that had read it, so a message must not be modified once it has been sent.
 */
public final class QueryLoops {
  final Loop ownerLoop;
  final Outbox ownerOutbox;
  final InterceptedTransport ownerTransport;
  final List<QueryLoop> loops;
  final MergingProbeSender.Peers probedPeers = new MergingProbeSender.Peers();

  /**
   * Takes over the listeners of the transports of {@code threads}, of which there is at least one.
   */
  public QueryLoops(Loop ownerLoop, Transport ownerSockets, List<QueryThread> threads) {
    this.ownerLoop = ownerLoop;
    ownerOutbox = new Outbox(ownerLoop);
    ownerTransport = new InterceptedTransport(ownerSockets, (_, _) -> {}, this::getInputDelayNanos);
    loops = threads.stream().map(thread -> new QueryLoop(this, thread)).toList();
  }

  /** Returns the transport that the owner thread must use. */
  public Transport getOwnerTransport() {
    return ownerTransport;
  }

  public int getLoopCount() {
    return loops.size();
  }

  /** Lets the loops answer queries. Until then they forward all requests. */
  public void start(OwnerServices owner, NodeRecord self) {
    MapDelta wholeMap = new MapFeed(owner.context().map(), ownerLoop, this::updateMaps).start();
    for (QueryLoop loop : loops) {
      Counters counters = owner.context().counters().createChild();
      loop.submitFromOwner(() -> loop.startServices(owner, self, wholeMap, counters));
    }
  }

  private void updateMaps(MapDelta delta) {
    loops.forEach(loop -> loop.submitFromOwner(() -> loop.mergeMap(delta)));
  }

  /** Returns the mean of the loops' recent loads, as {@code Admission} defines them. */
  public int getLoad() {
    long sum = 0;
    for (QueryLoop loop : loops) {
      sum += loop.getLoad();
    }
    return (int) (sum / loops.size());
  }

  private long getInputDelayNanos() {
    long sumNanos = 0;
    for (QueryLoop loop : loops) {
      sumNanos += loop.getInputDelayNanos();
    }
    return sumNanos / loops.size();
  }
}
