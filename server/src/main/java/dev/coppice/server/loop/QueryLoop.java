package dev.coppice.server.loop;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.coppice.protocol.cluster.Fact.NodeRecord;
import dev.coppice.protocol.message.MapMessage.MapDelta;
import dev.coppice.protocol.message.Message;
import dev.coppice.protocol.message.RoutedMessage;
import dev.coppice.protocol.message.SearchMessage.SearchRequest;
import dev.coppice.protocol.rpc.ClusterMap;
import dev.coppice.protocol.runtime.Connection;
import dev.coppice.protocol.runtime.Envelope;
import dev.coppice.protocol.runtime.Loop;
import dev.coppice.server.confirmation.ProbeSender;
import dev.coppice.server.message.ScanMessage.ReadProbe;
import dev.coppice.server.message.ScanMessage.ScanRequest;
import dev.coppice.server.runtime.Counters;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads a share of the node's connections, and routes each request to itself, to a less busy query
 * loop or to the owner thread. The reply returns through the loop that has the socket.
 */
final class QueryLoop {
  /**
   * A loop passes a query on if it has this many more than another loop. Fewer would only even out
   * the bursts in which queries are read, and passing one on costs a tenth of a cheap scan.
   */
  private static final int MAX_EXCESS_QUERY_COUNT = 8;

  /** Beyond this lag of the owner thread clients are not read, which bounds its queue. */
  private static final long MAX_OWNER_LAG_NANOS = MILLISECONDS.toNanos(50);

  private static final long NO_PROBE = Long.MAX_VALUE;

  final QueryThread thread;

  private final QueryLoops group;
  private final Loop loop;
  private final Outbox outbox;
  private final InterceptedTransport transport;

  /** The queries and remote scans that were routed to this loop and have no reply yet. */
  private final AtomicInteger activeCount = new AtomicInteger();

  /** The submission time of a task that the owner thread has not reached yet. */
  private volatile long probeNanos = NO_PROBE;

  private volatile @Nullable QueryServices services;
  private int nextCandidateIndex;
  private boolean isInputSuspended;

  QueryLoop(QueryLoops group, QueryThread thread) {
    this.group = group;
    this.thread = thread;
    loop = thread.loop();
    outbox = new Outbox(loop);
    transport =
        new InterceptedTransport(
            thread.transport(), this::routeRequest, thread.transport()::getInputDelayNanos);
    thread.transport().setListener(transport);
  }

  /** Thread-safe. */
  int getLoad() {
    QueryServices current = services;
    return current == null ? 0 : current.sampler.getLoad();
  }

  /** Thread-safe. */
  long getInputDelayNanos() {
    QueryServices current = services;
    return current == null ? 0 : current.sampler.getInputDelayNanos();
  }

  void startServices(OwnerServices owner, NodeRecord self, MapDelta wholeMap, Counters counters) {
    services = new QueryServices(this, transport, owner, self, wholeMap, counters);
  }

  /** Returns a sender whose probes share messages with those of the other loops. */
  ProbeSender createMergingSender(ProbeSender sender) {
    return new MergingProbeSender(loop, outbox, group.probedPeers, sender);
  }

  void mergeMap(MapDelta delta) {
    ClusterMap map = requireNonNull(services).context.map();
    map.setHistory(delta.getHistory());
    map.merge(delta);
  }

  /** Runs {@code task} on this loop. Call it on the owner thread. */
  void submitFromOwner(Runnable task) {
    group.ownerOutbox.submit(loop, task);
  }

  void submitToOwner(Runnable task) {
    outbox.submit(group.ownerLoop, task);
    long nowNanos = loop.nanoTime();
    long sinceNanos = probeNanos;
    if (sinceNanos == NO_PROBE) {
      probeNanos = nowNanos;
      outbox.submit(group.ownerLoop, () -> probeNanos = NO_PROBE);
    } else if (nowNanos - sinceNanos > MAX_OWNER_LAG_NANOS && !isInputSuspended) {
      setInputSuspended(true);
      outbox.submit(group.ownerLoop, () -> submitFromOwner(() -> setInputSuspended(false)));
    }
  }

  private void setInputSuspended(boolean isSuspended) {
    isInputSuspended = isSuspended;
    thread.transport().setInputSuspended(isSuspended);
  }

  private void routeRequest(Connection socket, Envelope envelope) {
    Message message = RoutedMessage.unwrap(envelope.message());
    if (envelope.requestId() == 0
        || !(message instanceof SearchRequest
            || message instanceof ScanRequest
            || message instanceof ReadProbe)) {
      forwardToOwner(this, socket, envelope);
      return;
    }
    QueryLoop target = envelope.message() instanceof ReadProbe ? this : chooseLoop();
    target.activeCount.incrementAndGet();
    if (target.equals(this)) {
      serveRequest(this, socket, envelope);
    } else {
      outbox.submit(target.loop, () -> target.serveRequest(this, socket, envelope));
    }
  }

  /** A few connections, such as that of the HTTP server, must be able to use all cores. */
  private QueryLoop chooseLoop() {
    int excessCount = activeCount.get() - MAX_EXCESS_QUERY_COUNT;
    if (excessCount <= 0) {
      return this;
    }
    nextCandidateIndex = (nextCandidateIndex + 1) % group.loops.size();
    QueryLoop candidate = group.loops.get(nextCandidateIndex);
    return candidate.activeCount.get() < excessCount ? candidate : this;
  }

  private void serveRequest(QueryLoop home, Connection socket, Envelope envelope) {
    QueryServices current = services;
    if (current != null) {
      current.sampler.recordRequest();
    }
    if (current == null || !current.canServe(envelope.message(), socket.getRole())) {
      activeCount.decrementAndGet();
      forwardToOwner(home, socket, envelope);
      return;
    }
    Consumer<Envelope> sender =
        reply -> {
          activeCount.decrementAndGet();
          if (home.equals(this)) {
            socket.send(reply);
          } else {
            outbox.submit(home.loop, () -> socket.send(reply));
          }
        };
    transport.deliver(new ForwardedConnection(socket, sender), envelope);
  }

  private void forwardToOwner(QueryLoop home, Connection socket, Envelope envelope) {
    var connection =
        new ForwardedConnection(socket, reply -> home.submitFromOwner(() -> socket.send(reply)));
    submitToOwner(() -> group.ownerTransport.deliver(connection, envelope));
  }
}
