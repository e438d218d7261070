package dev.coppice.simulation;

import static java.util.concurrent.TimeUnit.HOURS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.client.ClientCore;
import dev.coppice.client.Query;
import dev.coppice.client.SearchResult;
import dev.coppice.client.SearchResult.Neighbor;
import dev.coppice.protocol.cluster.ClusterSettings;
import dev.coppice.protocol.cluster.CollectionSpec;
import dev.coppice.protocol.cluster.Fact.Placement;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.protocol.message.AdminMessage.RecoverRequest;
import dev.coppice.protocol.message.Message;
import dev.coppice.protocol.rpc.ClusterMap;
import dev.coppice.protocol.runtime.Envelope;
import dev.coppice.protocol.status.RecoveryReport;
import dev.coppice.protocol.status.RecoveryReport.State;
import dev.coppice.server.message.CellWriteMessage;
import dev.coppice.server.message.HandoffMessage;
import dev.coppice.server.message.RecoveryCall.PrepareHistory;
import dev.coppice.server.message.RepairMessage;
import dev.coppice.server.message.RepairMessage.RecoveryRequest;
import dev.coppice.server.message.ReplicationMessage.RaftBatch;
import dev.coppice.server.replica.Replica;
import dev.coppice.simulation.ManualCluster.Server;
import dev.coppice.simulation.SimulatedNetwork.Rule;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * One outage, a run of {@code recover} with at most one crash, and a second run. A step is a call
 * of the coordinator or a reply to it, from the first call that changes a disk. Its calls to groups
 * that it leads itself are not sent, so its Raft batches are steps too. The seed fixes the order.
 */
final class InterruptedRepair {
  private static final int MAX_CELL_SIZE = 40;

  /** Fills two cells. */
  private static final int POINT_COUNT = 60;

  private static final long FIRST_LOST_ID = 1000;
  private static final long FIRST_PROBE_ID = 2000;

  /** The state in which the operator runs the command. The present disks have all kept writes. */
  enum Outage {
    /** Two of three nodes start after a power loss. */
    REBOOTED_MAJORITY(3, "TrustDisks"),
    /** The same from copies, after which the lost history has split cells. */
    RESTORED_MAJORITY(3, "TrustDisks"),
    /** Two voters of a cell have stopped, and the ID shards have their majority. */
    LOST_CELL(5, "InspectNode"),
    /** Two of four nodes remain, so cells, ID shards and the directory are lost. */
    LOST_MAJORITY(4, "ListSurvivors");

    final int nodeCount;

    /** A call that shows that the run has the expected plan. */
    final String expectedStep;

    Outage(int nodeCount, String expectedStep) {
      this.nodeCount = nodeCount;
      this.expectedStep = expectedStep;
    }
  }

  enum Crash {
    /** The node is down for longer than the first run waits for it. */
    KILL(25),
    /** The node loses its unsynced writes, and returns in time for the first run to continue. */
    POWER_LOSS(2),
    /** The absent nodes start after a long power loss has begun. */
    POWER_LOSS_AND_RETURN(25);

    final int downtimeSeconds;

    Crash(int downtimeSeconds) {
      this.downtimeSeconds = downtimeSeconds;
    }
  }

  private final ManualCluster cluster;
  private final Outage outage;
  private final List<String> addresses;
  private final List<Server> present = new ArrayList<>();
  private final List<Server> absent = new ArrayList<>();
  private final List<String> steps = new ArrayList<>();

  /** The acknowledged points. Each has one component, which is positive. */
  private final Map<Long, Float> valuesById = new TreeMap<>();

  private int crashStepIndex = -1;
  private @Nullable Server crashedServer;
  private Runnable crashNode = () -> {};
  private boolean hasLostHistoryReturned;

  InterruptedRepair(long seed, Outage outage) {
    this.outage = outage;
    cluster = new ManualCluster(seed);
    cluster.settings = new ClusterSettings(1, 2, MAX_CELL_SIZE, true);
    addresses = IntStream.range(0, outage.nodeCount).mapToObj(index -> "a" + index + ":1").toList();
    List<Server> servers = cluster.foundCluster(addresses, addresses.size());
    writePoints(servers.getFirst());
    causeOutage(servers);
    cluster.network.setSendListener(this::recordStep);
  }

  int getPresentCount() {
    return present.size();
  }

  /** Returns the name of each step of a run without a crash. */
  List<String> listSteps() {
    startFirstRun();
    cluster.runSeconds(60);
    List<String> firstSteps = List.copyOf(steps.subList(0, steps.lastIndexOf("RecoveryReply") + 1));
    finishAndCheck();
    return firstSteps;
  }

  /** Crashes a node as the message {@code stepIndex} is sent. Node 0 is the coordinator. */
  void checkCrash(Crash crash, int stepIndex, int nodeIndex) {
    Server victim = present.get(nodeIndex);
    crashStepIndex = stepIndex;
    crashNode = () -> stopServer(victim);
    try {
      startFirstRun();
      cluster.waitUntil(() -> !victim.process.isAlive());
      if (crash != Crash.KILL) {
        victim.disk.crash(cluster.events.getRandom());
      }
      if (crash == Crash.POWER_LOSS_AND_RETURN) {
        hasLostHistoryReturned = outage == Outage.RESTORED_MAJORITY;
        startAbsentNodes();
      }
      cluster.runSeconds(crash.downtimeSeconds);
      crashedServer = null;
      present.set(nodeIndex, cluster.start(victim.address, addresses, victim.disk));
      cluster.runSeconds(10);
      finishAndCheck();
    } catch (AssertionError | RuntimeException e) {
      throw new AssertionError(
          "outage=%s crash=%s stepIndex=%d nodeIndex=%d step=%s: %s"
              .formatted(outage, crash, stepIndex, nodeIndex, steps.get(stepIndex), e),
          e);
    }
  }

  private void writePoints(Server server) {
    ClientCore client = cluster.connect(addresses);
    upsertPoints(client, 0, POINT_COUNT, /* offset= */ 1).forEach(valuesById::put);
    cluster.waitUntil(() -> getMap(server).getTree(CollectionSpec.DEFAULT_ID).getNodeCount() > 1);
    upsertPoints(client, 0, 10, /* offset= */ 100).forEach(valuesById::put);
    long[] deletedIds = {15, 55};
    cluster.await(() -> client.delete(deletedIds, null));
    LongStream.of(deletedIds).forEach(valuesById::remove);
    cluster.runSeconds(20);
  }

  private void causeOutage(List<Server> servers) {
    switch (outage) {
      case REBOOTED_MAJORITY -> {
        absent.add(servers.getLast());
        servers.forEach(Server::kill);
        present.addAll(cluster.startCopies(servers.subList(0, 2), addresses));
      }
      case RESTORED_MAJORITY -> {
        List<Server> lostServers = cluster.startCopies(servers, addresses);
        upsertPoints(cluster.connect(addresses), FIRST_LOST_ID, POINT_COUNT, /* offset= */ 1.5f);
        cluster.runSeconds(20);
        absent.add(lostServers.getLast());
        lostServers.forEach(Server::kill);
        present.addAll(cluster.startCopies(servers.subList(0, 2), addresses));
      }
      case LOST_CELL, LOST_MAJORITY -> {
        Placement cell =
            getMap(servers.getFirst()).getActivePlacements().stream()
                .filter(placement -> Ids.isCell(placement.groupId()))
                .findFirst()
                .orElseThrow();
        servers.stream()
            .filter(each -> cell.hasNode(each.getNodeId()))
            .limit(2)
            .forEach(absent::add);
        servers.stream().filter(server -> !absent.contains(server)).forEach(present::add);
        absent.forEach(Server::kill);
      }
    }
  }

  private void startFirstRun() {
    cluster.startRecovery(present.getFirst().address, new RecoverRequest(1, false, true, true));
  }

  private void recordStep(String source, String destination, Envelope envelope) {
    Message message = envelope.message();
    Object step = message instanceof RecoveryRequest request ? request.call() : message;
    boolean isStep =
        (message instanceof RepairMessage
                || message instanceof HandoffMessage
                || message instanceof CellWriteMessage
                || message instanceof RaftBatch)
            && (envelope.isReply() ? destination : source).equals(present.getFirst().address)
            && absent.stream().noneMatch(server -> server.address.equals(destination));
    if (isStep && (!steps.isEmpty() || step instanceof PrepareHistory)) {
      steps.add(step.getClass().getSimpleName());
      if (steps.size() == crashStepIndex + 1) {
        crashNode.run();
      }
    }
  }

  /** The node may be in the middle of a turn, so its later messages are dropped until that ends. */
  private void stopServer(Server victim) {
    crashedServer = victim;
    cluster.network.addRule(
        (source, _, type) ->
            crashedServer != null && source.equals(victim.address) && !type.isEmpty()
                ? Rule.DROP
                : 0,
        HOURS.toNanos(1));
    cluster.events.schedule(0, victim::kill);
  }

  private void finishAndCheck() {
    tryUpsert(FIRST_PROBE_ID);
    rejoinEvictedNodes();
    RecoveryReport report = cluster.runRepair(List.of(present.getFirst().address));
    assertThat(report.state()).as("%s", report).isEqualTo(State.SUCCEEDED);
    tryUpsert(FIRST_PROBE_ID + 1);

    startAbsentNodes();
    cluster.runSeconds(5);
    rejoinEvictedNodes();
    cluster.waitUntilRecovered(present);
    if (getMap(present.getFirst()).getRecovery().readOnlyGroupIds().length > 0) {
      cluster.waitForReadOnlyPeriod();
    }
    assertThat(tryUpsert(FIRST_PROBE_ID + 2)).isTrue();

    assertThat(present).noneMatch(server -> server.isEvicted);
    assertThat(present.stream().map(server -> getMap(server).getHistory()).distinct()).hasSize(1);
    assertThat(present).flatMap(server -> server.node.getReplicas()).noneMatch(Replica::isHalted);
    checkPoints();
  }

  private void startAbsentNodes() {
    absent.forEach(server -> present.add(cluster.start(server.address, addresses, server.disk)));
    absent.clear();
  }

  private void rejoinEvictedNodes() {
    if (present.stream().anyMatch(server -> server.isEvicted)) {
      present.replaceAll(server -> server.isEvicted ? server.rejoin(addresses) : server);
      cluster.runSeconds(5);
    }
  }

  /** Returns whether the write was acknowledged, in which case it must be kept. */
  private boolean tryUpsert(long id) {
    ClientCore client = cluster.connect(List.of(present.getFirst().address));
    boolean isAcknowledged =
        cluster.await(
            () ->
                client
                    .upsert(new long[] {id}, new float[] {id}, null)
                    .handle((_, failure) -> failure == null));
    if (isAcknowledged) {
      valuesById.put(id, (float) id);
    }
    return isAcknowledged;
  }

  /** The cells and the ID shards must agree, and have either all or none of the lost history. */
  private void checkPoints() {
    ClientCore client = cluster.connect(addresses);
    var result =
        (SearchResult.Exact) cluster.await(() -> client.search(Query.create(new float[1], 1000)));
    assertThat(result.neighbors()).map(Neighbor::id).doesNotHaveDuplicates();
    var foundValuesById = new TreeMap<Long, Float>();
    result.neighbors().forEach(each -> foundValuesById.put(each.id(), (float) each.distance()));
    assertThat(foundValuesById).containsAllEntriesOf(valuesById);

    LongStream lostIds = LongStream.range(FIRST_LOST_ID, FIRST_LOST_ID + POINT_COUNT);
    List<Long> ids =
        LongStream.concat(
                LongStream.concat(LongStream.range(0, POINT_COUNT), lostIds),
                LongStream.range(FIRST_PROBE_ID, FIRST_PROBE_ID + 3))
            .boxed()
            .toList();
    for (long id : ids) {
      assertThat(cluster.await(() -> client.get(id)).map(vector -> vector[0]).orElse(null))
          .as("id=%d", id)
          .isEqualTo(foundValuesById.get(id));
    }
    assertThat(foundValuesById.headMap(FIRST_LOST_ID).keySet()).isSubsetOf(valuesById.keySet());
    // If it returns before any node has switched, no eviction takes place, and its logs win.
    boolean keepsLostHistory =
        hasLostHistoryReturned && getMap(present.getFirst()).getHistory().getId() == 0;
    assertThat(foundValuesById.subMap(FIRST_LOST_ID, FIRST_PROBE_ID))
        .hasSize(keepsLostHistory ? POINT_COUNT : 0);
  }

  /** Gives the ids from {@code firstId} the values from {@code offset}, and returns those. */
  private Map<Long, Float> upsertPoints(ClientCore client, long firstId, int count, float offset) {
    long[] ids = LongStream.range(firstId, firstId + count).toArray();
    var vectors = new float[count];
    var writtenValuesById = new TreeMap<Long, Float>();
    for (int index = 0; index < count; index++) {
      vectors[index] = offset + index;
      writtenValuesById.put(ids[index], vectors[index]);
    }
    cluster.await(() -> client.upsert(ids, vectors, null));
    return writtenValuesById;
  }

  private static ClusterMap getMap(Server server) {
    return server.node.getContext().map();
  }
}
