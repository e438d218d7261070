package dev.coppice.protocol.map;

import dev.coppice.protocol.codec.MessageCodec;
import dev.coppice.protocol.message.ClientMessage;
import dev.coppice.protocol.message.ErrorCode;
import dev.coppice.protocol.message.MapMessage.MapPage;
import dev.coppice.protocol.message.MapMessage.MapPageRequest;
import dev.coppice.protocol.message.MapMessage.SyncRequest;
import dev.coppice.protocol.net.EventLoop;
import dev.coppice.protocol.net.NettyTransport;
import dev.coppice.protocol.net.TransportSecurity;
import dev.coppice.protocol.rpc.ClusterMap;
import dev.coppice.protocol.rpc.Request;
import dev.coppice.protocol.rpc.Rpc;
import dev.coppice.protocol.rpc.SyntheticMap;
import java.util.List;

/**
 * Serves a map of 400 nodes and 60,025 cells on the loopback address in its argument, and prints
 * when a client's first query and its request for the last page arrive. Queries get an error,
 * because there are no points.
 */
public final class MapTransferBenchmark {
  private static long firstRequestNanos;

  private MapTransferBenchmark() {}

  public static void main(String[] arguments) throws InterruptedException {
    String address = arguments[0];
    ClusterMap map = SyntheticMap.create(address, 400, 245, 245);
    var loop = new EventLoop("server", Throwable::printStackTrace);
    var transport =
        new NettyTransport(
            loop,
            MessageCodec.of(List.of(ClientMessage.class)),
            TransportSecurity.createPlaintext());
    var server = new MapServer(map, loop);
    loop.execute(
        () -> {
          var rpc = new Rpc(loop, transport, address);
          rpc.setClusterId(map.getClusterId());
          rpc.setRequestHandler(request -> handleRequest(request, server));
        });
    System.out.println("Listening on " + transport.listen(address));
    Thread.currentThread().join();
  }

  private static void handleRequest(Request request, MapServer server) {
    switch (request.getMessage()) {
      case MapPageRequest pageRequest -> {
        long startNanos = System.nanoTime();
        MapPage page = server.getPage(pageRequest);
        request.reply(page);
        if (pageRequest.equals(MapPageRequest.FIRST)) {
          firstRequestNanos = startNanos;
          printElapsedTime("first page sent");
        } else if (page.nextRequest() == null) {
          printElapsedTime("last page sent");
        }
      }
      case SyncRequest sync -> request.reply(server.getDelta(sync));
      default -> {
        printElapsedTime(request.getMessage().getClass().getSimpleName() + " received");
        request.replyError(ErrorCode.INVALID_ARGUMENT, "this benchmark serves only the map");
      }
    }
  }

  private static void printElapsedTime(String event) {
    System.out.printf("%s after %.0f ms%n", event, (System.nanoTime() - firstRequestNanos) / 1e6);
  }
}
