package dev.coppice.simulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.protocol.message.AdminMessage.StatsRequest;
import dev.coppice.protocol.message.ClientMessage.OkReply;
import dev.coppice.protocol.rpc.Rpc;
import dev.coppice.protocol.runtime.Connection;
import dev.coppice.protocol.runtime.Envelope;
import dev.coppice.protocol.runtime.Role;
import dev.coppice.protocol.runtime.Transport;
import dev.coppice.server.loop.QueryLoops;
import dev.coppice.server.loop.QueryThread;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** The exchange of requests and replies between a query loop and the owner thread. */
class QueryLoopTest {
  private final EventQueue events = new EventQueue(1);
  private final Environment environment =
      new Environment(
          RunParameters.drawParameters(
              Scenario.STEADY_STATE, /* isMultiCore= */ true, events.getRandom()),
          events,
          new SimulatedNetwork(events),
          new Coverage(),
          _ -> {});
  private final SimulatedProcess owner = new SimulatedProcess(environment);
  private final SimulatedProcess queryLoop = owner.startSibling();
  private final ClientSocket socket = new ClientSocket();

  @Test
  void stopsReadingClientsWhileTheOwnerLagsAndKeepsTheirOrder() {
    var thread = new QueryThread(queryLoop, socket, new SimulatedWorkers(environment, queryLoop));
    var loops = new QueryLoops(owner, new ClientSocket(), List.of(thread));
    new Rpc(owner, loops.getOwnerTransport(), "server:1")
        .setRequestHandler(request -> request.reply(new OkReply()));

    sendRequests(1, 100);
    assertThat(socket.suspensions).isEmpty();
    owner.pauseThread(SECONDS.toNanos(1));
    sendRequests(101, 200);
    assertThat(socket.suspensions).containsExactly(true);
    events.runFor(SECONDS.toNanos(1));

    assertThat(socket.suspensions).containsExactly(true, false);
    assertThat(socket.repliedIds).isEqualTo(LongStream.rangeClosed(1, 200).boxed().toList());
  }

  private void sendRequests(long firstId, long lastId) {
    for (long requestId = firstId; requestId <= lastId; requestId++) {
      var envelope = new Envelope(requestId, false, 0, 0, new StatsRequest());
      queryLoop.execute(() -> socket.listener.onEnvelope(socket, envelope));
      events.runFor(MILLISECONDS.toNanos(2));
    }
  }

  /** A transport with one inbound connection. */
  private static final class ClientSocket implements Transport, Connection {
    final List<Long> repliedIds = new ArrayList<>();
    final List<Boolean> suspensions = new ArrayList<>();
    Listener listener;

    @Override
    public void setListener(Listener listener) {
      this.listener = listener;
    }

    @Override
    public void setInputSuspended(boolean isSuspended) {
      suspensions.add(isSuspended);
    }

    @Override
    public Connection getConnection(String address) {
      throw new AssertionError("unexpected connection to address=" + address);
    }

    @Override
    public void send(Envelope envelope) {
      repliedIds.add(envelope.requestId());
    }

    @Override
    public Role getRole() {
      return Role.READ_WRITE;
    }
  }
}
