package dev.coppice.bench.load;

import dev.coppice.client.ClientOptions;
import dev.coppice.client.CoppiceClient;
import dev.coppice.protocol.net.EventLoop;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Routing clients, each with its own tree and connections, on a few shared event loops. */
final class ClientPool implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(ClientPool.class);

  private final ClientOptions options;
  private final List<EventLoop> eventLoops;
  private final Queue<CoppiceClient> clients = new ConcurrentLinkedQueue<>();

  ClientPool(ClientOptions options, int threadCount) {
    this.options = options;
    eventLoops =
        IntStream.range(0, threadCount)
            .mapToObj(
                index ->
                    new EventLoop(
                        "bench-client-" + index,
                        failure -> LOGGER.error("A client's I/O thread failed", failure)))
            .toList();
  }

  /** Connects {@code clientCount} more clients, and returns them grouped by event loop. */
  List<List<CoppiceClient>> connectClients(int clientCount) {
    return IntStream.range(0, Math.min(clientCount, eventLoops.size()))
        .parallel()
        .mapToObj(
            thread ->
                IntStream.range(0, Math.ceilDiv(clientCount - thread, eventLoops.size()))
                    .mapToObj(_ -> connectClient(thread))
                    .toList())
        .toList();
  }

  CoppiceClient connectClient(int thread) {
    CoppiceClient client = CoppiceClient.connect(options, eventLoops.get(thread));
    clients.add(client);
    return client;
  }

  @Override
  public void close() {
    clients.forEach(CoppiceClient::close);
    eventLoops.forEach(EventLoop::close);
  }
}
