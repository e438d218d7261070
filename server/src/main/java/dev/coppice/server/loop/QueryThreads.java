package dev.coppice.server.loop;

import dev.coppice.protocol.net.EventLoop;
import dev.coppice.protocol.net.NettyTransport;
import dev.coppice.server.runtime.ThreadWorkers;
import java.util.List;
import java.util.stream.IntStream;

/** The threads and sockets of a real node's query loops: one per core, or none with one core. */
public final class QueryThreads implements AutoCloseable {
  private final List<EventLoop> loops;
  private final List<NettyTransport> transports;
  private final List<ThreadWorkers> workers;
  private final List<QueryThread> threads;

  /** Call it before {@code ownerTransport} listens. {@code coreCount} may be a fraction. */
  public QueryThreads(EventLoop ownerLoop, NettyTransport ownerTransport, double coreCount) {
    int loopCount = coreCount < 2 ? 0 : (int) Math.round(coreCount);
    loops =
        IntStream.range(0, loopCount)
            .mapToObj(index -> ownerLoop.startSibling("query-" + index))
            .toList();
    transports = ownerTransport.createSiblings(loops);
    workers = loops.stream().map(loop -> new ThreadWorkers(loop, 1)).toList();
    threads = IntStream.range(0, loopCount).mapToObj(this::createThread).toList();
  }

  private QueryThread createThread(int index) {
    return new QueryThread(loops.get(index), transports.get(index), workers.get(index));
  }

  public List<QueryThread> getThreads() {
    return threads;
  }

  /** Writes the queued replies, and waits for the running scans. */
  @Override
  public void close() {
    transports.forEach(NettyTransport::close);
    loops.forEach(EventLoop::close);
    workers.forEach(ThreadWorkers::close);
  }
}
