package dev.coppice.simulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.client.ClientCore;
import dev.coppice.planner.message.Operation;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.protocol.message.Message;
import dev.coppice.protocol.message.SearchMessage.SearchReply;
import dev.coppice.protocol.message.SearchMessage.SearchRequest;
import dev.coppice.protocol.rpc.Rpc;
import dev.coppice.protocol.runtime.Role;
import dev.coppice.protocol.runtime.Transport;
import dev.coppice.server.message.DepartureWindow;
import dev.coppice.server.message.MembershipMessage.OperationOrder;
import dev.coppice.server.message.ScanMessage.ScanReply;
import dev.coppice.server.message.ScanMessage.ScanRequest;
import dev.coppice.server.replica.Replica;
import dev.coppice.simulation.ManualCluster.Server;
import dev.coppice.simulation.SimulatedNetwork.Rule;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A replica that has just served reads is cut off, and its point is overwritten while clocks are
 * wrong. It must not return the old point, and must return the new one once it is connected again.
 */
@ParameterizedClass
@ValueSource(booleans = {false, true})
final class StaleReadTest {
  private static final List<String> ADDRESSES = List.of("a0:1", "a1:1", "a2:1", "a3:1", "a4:1");
  private static final long LABEL = Ids.FIRST_LABEL;
  private static final long SHARD_GROUP_ID = Ids.getShardGroupId(0);
  private static final long PAUSE_NANOS = SECONDS.toNanos(2);

  /** Longer than a node might need to trust its own state without asking others. */
  private static final long READ_NANOS = SECONDS.toNanos(2);

  private static final int FAULT_SECONDS = 10;
  private static final float OLD_VALUE = 1;
  private static final float NEW_VALUE = 2;
  private static final SearchRequest SEARCH = new SearchRequest(new float[] {0}, 1, false, 1000);

  private final ManualCluster cluster;
  private final List<Server> servers;
  private final ClientCore client;
  private final Rpc reader;
  private final Server leader;
  private Server target;

  StaleReadTest(boolean isMultiCore) {
    cluster = new ManualCluster(1, isMultiCore);
    servers = cluster.foundCluster(ADDRESSES, ADDRESSES.size());
    client = cluster.connect(ADDRESSES);
    reader = cluster.createClientRpc();
    writePoint(OLD_VALUE);
    leader = ReplicaFinder.findLeader(servers, LABEL);
    target =
        ReplicaFinder.findCellMajority(servers, LABEL, SHARD_GROUP_ID).stream()
            .filter(server -> !server.equals(leader))
            .findFirst()
            .orElseThrow();
  }

  @ParameterizedTest
  @ValueSource(doubles = {3, 100})
  void fastClocksOfTwoVotersCauseNoStaleRead(double rate) {
    readAndIsolateTarget();
    findReplicaHolders().stream()
        .filter(server -> !server.equals(target))
        .forEach(server -> setClockRate(server, rate));

    checkReadAfterOverwrite(reader, SEARCH);
  }

  /** The third voter misses the reads, so only the new leader can remember them. */
  @Test
  void clockThatIsFastBeforeAnElectionCausesNoStaleReadOnAReadReplica() {
    List<Server> followers = findReplicaHolders();
    followers.remove(leader);
    addReadReplicaAsTarget();
    isolateServer(followers.getFirst(), READ_NANOS);
    readAndIsolateTarget();
    setClockRate(followers.getLast(), 30);
    cluster.events.runFor(MILLISECONDS.toNanos(50));
    leader.kill();

    checkReadAfterOverwrite(reader, SEARCH);
  }

  @ParameterizedTest
  @ValueSource(doubles = {0, 0.1})
  void slowClockOfAReplicaAndItsClientCausesNoStaleRead(double rate) {
    readAndIsolateTarget();
    setClockRate(target, rate);
    cluster.clientProcess.getClock().setRate(rate, PAUSE_NANOS);

    checkReadAfterOverwrite(reader, SEARCH);
  }

  /** The target's wall clock leads by the pause or by more, and the sender is new to it. */
  @ParameterizedTest
  @ValueSource(longs = {2, 30})
  void hiddenPauseOfANodeWhoseWallClockLeadsCausesNoStaleScan(long leadSeconds) {
    // The reader has the same lead, so that only the new sender's clock differs.
    target.process.getClock().shiftWallClock(SECONDS.toNanos(leadSeconds));
    cluster.clientProcess.getClock().shiftWallClock(SECONDS.toNanos(leadSeconds));
    readAndIsolateTarget();
    Transport transport = cluster.network.createTransport("new-node", leader.process, Role.NODE);
    target.process.pauseWithClocks(PAUSE_NANOS);
    var scan =
        new ScanRequest(
            new long[] {LABEL},
            new double[] {0},
            new float[] {0},
            /* k= */ 1,
            Double.POSITIVE_INFINITY,
            /* lookbackNanos= */ 0,
            /* timeoutNanos= */ SECONDS.toNanos(1),
            /* costClass= */ 0,
            /* demandCount= */ 1,
            /* isRetry= */ false,
            /* isLeaseForbidden= */ false,
            new DepartureWindow(null, null),
            null,
            /* leafDigests= */ new long[0]);

    checkReadAfterOverwrite(new Rpc(leader.process, transport, null), scan);
  }

  @Test
  void pauseThatIsHiddenFromANodeAndItsClientCausesNoStaleRead() {
    readAndIsolateTarget();
    target.process.pauseWithClocks(PAUSE_NANOS);
    // The client's thread goes on, because it also runs the writer.
    cluster.clientProcess.getClock().setRate(0, PAUSE_NANOS);

    checkReadAfterOverwrite(reader, SEARCH);
  }

  private List<Server> findReplicaHolders() {
    var holders = new ArrayList<>(servers);
    holders.removeIf(server -> ReplicaFinder.findReplica(server, LABEL).isEmpty());
    return holders;
  }

  private void addReadReplicaAsTarget() {
    Server shardLeader = ReplicaFinder.findLeader(servers, SHARD_GROUP_ID);
    List<Server> voters = findReplicaHolders();
    target =
        servers.stream()
            .filter(server -> !voters.contains(server) && !server.equals(shardLeader))
            .findFirst()
            .orElseThrow();
    long[] voterNodeIds = voters.stream().mapToLong(Server::getNodeId).toArray();
    var order =
        new OperationOrder(
            new Operation.Reconfigure(LABEL, voterNodeIds, new long[] {target.getNodeId()}, 0));
    cluster.clientProcess.execute(() -> reader.send(leader.address, order));
    cluster.waitUntil(
        () -> ReplicaFinder.findReplica(target, LABEL).filter(Replica::isServing).isPresent());
    cluster.waitUntil(() -> readTarget(reader, SEARCH).length > 0);
  }

  private void readAndIsolateTarget() {
    long endNanos = cluster.events.getNowNanos() + READ_NANOS;
    while (cluster.events.getNowNanos() < endNanos) {
      assertThat(readTarget(reader, SEARCH)).containsExactly(OLD_VALUE * OLD_VALUE);
    }
    isolateServer(target, SECONDS.toNanos(FAULT_SECONDS));
  }

  private void isolateServer(Server server, long durationNanos) {
    cluster.network.addRule(
        (source, destination, _) ->
            ADDRESSES.containsAll(List.of(source, destination))
                    && source.equals(server.address) != destination.equals(server.address)
                ? Rule.DROP
                : 0,
        durationNanos);
  }

  private void checkReadAfterOverwrite(Rpc rpc, Message request) {
    writePoint(NEW_VALUE);

    assertThat(readTarget(rpc, request)).doesNotContain(OLD_VALUE * OLD_VALUE);

    cluster.runSeconds(2 * FAULT_SECONDS);
    assertThat(readTarget(reader, SEARCH)).containsExactly(NEW_VALUE * NEW_VALUE);
  }

  /** Returns the squared distances of the answer, or none after a failure. */
  private double[] readTarget(Rpc rpc, Message request) {
    return switch (cluster.await(() -> cluster.call(rpc, target.address, request))) {
      case SearchReply reply -> reply.squaredDistances();
      case ScanReply reply -> reply.squaredDistances();
      default -> new double[0];
    };
  }

  private static void setClockRate(Server server, double rate) {
    server.process.getClock().setRate(rate, SECONDS.toNanos(FAULT_SECONDS));
  }

  private void writePoint(float value) {
    cluster.await(() -> client.upsert(new long[] {7}, new float[] {value}, null));
  }
}
