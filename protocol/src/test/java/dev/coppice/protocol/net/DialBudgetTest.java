package dev.coppice.protocol.net;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.protocol.codec.MessageCodec;
import dev.coppice.protocol.message.ClientMessage;
import dev.coppice.protocol.message.ClientMessage.OkReply;
import dev.coppice.protocol.runtime.Envelope;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class DialBudgetTest {
  private final AtomicLong nowNanos = new AtomicLong();
  private final DialBudget budget = new DialBudget(nowNanos::get);
  private final BlockingQueue<String> startedNames = new LinkedBlockingQueue<>();

  /** Without the budget, each client would dial five times per second. */
  @Test
  void clientsOfOneProcessShareTheRateOfFailingDials() throws Exception {
    int clientCount = 100;
    var dialCount = new AtomicInteger();
    var failure = new CompletableFuture<Throwable>();
    try (var server = new ServerSocket(0, 4096, InetAddress.getLoopbackAddress());
        var loop = new EventLoop("test", failure::complete)) {
      Thread.ofPlatform().daemon().start(() -> closeConnections(server, dialCount));
      String address = "127.0.0.1:" + server.getLocalPort();
      MessageCodec codec = MessageCodec.of(List.of(ClientMessage.class));
      long startNanos = System.nanoTime();
      for (int index = 0; index < clientCount; index++) {
        var client = new NettyTransport(loop, codec, TransportSecurity.createPlaintext());
        Runnable send =
            () -> client.getConnection(address).send(new Envelope(1, false, 0, 0, new OkReply()));
        loop.execute(() -> loop.scheduleRepeating(MILLISECONDS.toNanos(20), send));
      }
      while (dialCount.get() < clientCount + 50) {
        assertThat(failure).isNotDone();
        Thread.sleep(10);
      }
      assertThat(System.nanoTime() - startNanos).isGreaterThan(SECONDS.toNanos(1));
    } finally {
      // The turns that these clients have reserved would delay the redials of later tests.
      for (int index = 0; index < clientCount; index++) {
        DialBudget.PROCESS.recordSuccessfulRedial();
      }
    }
  }

  private static void closeConnections(ServerSocket server, AtomicInteger dialCount) {
    try {
      while (true) {
        server.accept().close();
        dialCount.incrementAndGet();
      }
    } catch (IOException _) {
      // The test has closed the socket.
    }
  }

  @Test
  void successesBringLaterTurnsForward() {
    long[] turns = LongStream.generate(budget::reserveTurn).limit(1000).toArray();
    nowNanos.set(SECONDS.toNanos(1));
    assertThat(Arrays.stream(turns).filter(budget::isTurnDue)).hasSize(25);

    budget.recordSuccessfulRedial();

    assertThat(Arrays.stream(turns).filter(budget::isTurnDue)).hasSize(33);
  }

  @Test
  void silentPeersDelayNoFirstDialAndLoseTheirPermits() throws InterruptedException {
    // The lock keeps the permits from timing out meanwhile.
    synchronized (budget) {
      for (int index = 0; index < DialBudget.MAX_DIAL_COUNT; index++) {
        var _ = requestPermit("redial", /* isRedial= */ true, 1);
      }
      var _ = requestPermit("first", /* isRedial= */ false, 1);
    }

    assertThat(takeNames(DialBudget.MAX_DIAL_COUNT + 1).indexOf("first"))
        .isEqualTo(DialBudget.MAX_REDIAL_COUNT);
  }

  @Test
  void freedPermitGoesToTheLowestRankThatStillWaits() throws InterruptedException {
    var ends = new ArrayList<CompletableFuture<Void>>();
    // The lock keeps the permits from timing out meanwhile.
    synchronized (budget) {
      for (int index = 0; index < DialBudget.MAX_DIAL_COUNT; index++) {
        ends.add(requestPermit("running", /* isRedial= */ false, 1));
      }
      var _ = requestPermit("connected", /* isRedial= */ false, 5);
      requestPermit("closed", /* isRedial= */ false, 1).complete(null);
      var _ = requestPermit("unconnected", /* isRedial= */ true, 2);
    }
    ends.forEach(end -> end.complete(null));

    assertThat(takeNames(DialBudget.MAX_DIAL_COUNT + 2))
        .endsWith("running", "unconnected", "connected");
  }

  private CompletableFuture<Void> requestPermit(String name, boolean isRedial, int rank) {
    var end = new CompletableFuture<Void>();
    budget.requestPermit(isRedial, rank, end, () -> startedNames.add(name));
    return end;
  }

  private List<String> takeNames(int count) throws InterruptedException {
    var names = new ArrayList<String>();
    while (names.size() < count) {
      names.add(startedNames.poll(30, SECONDS));
    }
    return names;
  }
}
