package dev.coppice.simulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.client.ClientCore;
import dev.coppice.client.Query;
import dev.coppice.client.RecoveryOptions;
import dev.coppice.client.SearchResult.Neighbor;
import dev.coppice.planner.model.PlannerOptions;
import dev.coppice.protocol.cluster.ClusterSettings;
import dev.coppice.protocol.cluster.CollectionSpec;
import dev.coppice.protocol.cluster.CollectionTable;
import dev.coppice.protocol.cluster.Fact.Placement;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.protocol.message.CatalogOperation.CreateCollection;
import dev.coppice.protocol.message.CatalogOperation.DeleteCollection;
import dev.coppice.protocol.message.CatalogOperation.SetAlias;
import dev.coppice.protocol.message.CollectionOptions;
import dev.coppice.protocol.message.Limits;
import dev.coppice.protocol.rpc.ClusterMap;
import dev.coppice.protocol.status.RecoveryReport;
import dev.coppice.simulation.ManualCluster.Server;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Switches an alias between collections while clients use it and cells split, merge and move. Each
 * request must succeed, and match a collection that the alias stood for while it ran.
 */
final class AliasSwitchTest {
  private static final List<String> TARGETS = List.of("default", "blue", "green");
  private static final String ALIAS = "live";
  private static final int POINT_COUNT = 150;
  private static final int NEIGHBOR_COUNT = 30;

  /** Written points lie far from the queries. The ids of one write follow each other. */
  private static final int FIRST_WRITTEN_ID = 10_000;

  private static final int WRITE_SIZE = 6;

  private record AcknowledgedWrite(long firstId, Set<Integer> allowedTargets) {}

  private ManualCluster cluster;
  private RandomGenerator random;
  private List<String> addresses;
  private List<Server> servers;
  private ClientCore admin;

  /** The targets in the order of the switches, of which the last may be unacknowledged. */
  private final List<Integer> switches = new ArrayList<>();

  private final List<AcknowledgedWrite> writes = new ArrayList<>();
  private final List<String> defects = new ArrayList<>();
  private int acknowledgedSwitchCount;
  private int nextWrittenId = FIRST_WRITTEN_ID;
  private int openRequestCount;

  static LongStream listSeeds() {
    return LongStream.rangeClosed(1, Long.getLong("coppice.seedCount", 4));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void noRequestFailsOrIsStaleThroughHandoffsAndFaults(long seed) {
    startCluster(seed, 7);
    List<ClientCore> clients = connectClients(8);

    for (int round = 0; round < 24; round++) {
      if (round % 3 == 2) {
        injectFault();
      }
      // Without these, only the groups' logs tell the nodes and clients of a switch.
      if (round % 2 == 0) {
        dropMapUpdates(MILLISECONDS.toNanos(400));
      }
      CompletableFuture<?> change = startSwitch((switches.getLast() + 1 + random.nextInt(2)) % 3);
      while (!change.isDone()) {
        startRequest(clients.get(random.nextInt(2)));
        cluster.events.runUntil(change::isDone, MILLISECONDS.toNanos(20));
      }
      change.join();
      clients.forEach(this::startRequest);
      cluster.waitUntil(() -> openRequestCount == 0);
      cluster.events.runFor(MILLISECONDS.toNanos(round % 3 == 2 ? 5000 : random.nextInt(600)));
    }

    checkOutcomes();
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void aliasLeavesACollectionThatIsThenDeletedAndCreatedAgain(long seed) {
    startCluster(seed, 5);
    List<ClientCore> clients = connectClients(6);

    for (int round = 0; round < 4; round++) {
      int oldTarget = switches.getLast();
      cluster.waitUntil(startSwitch(3 - oldTarget)::isDone);
      injectFault();
      // These are in flight, at the old target too, while its groups are removed.
      clients.subList(0, 3).forEach(this::startRequest);
      cluster.await(() -> admin.changeCatalog(new DeleteCollection(TARGETS.get(oldTarget))));
      writes.removeIf(write -> write.allowedTargets().contains(oldTarget));
      fillCollection(oldTarget);
      clients.forEach(this::startRequest);
      cluster.runSeconds(4);
    }
    IntStream.range(0, 8).forEach(_ -> clients.forEach(this::startRequest));

    checkOutcomes();
    CollectionTable collections = servers.getFirst().node.getContext().map().getCollections();
    assertThat(servers.stream().flatMap(server -> server.node.getReplicas().stream()))
        .noneMatch(replica -> collections.isDeleted(Ids.getCollectionId(replica.getGroupId())));
  }

  @Test
  void staleClientsFollowTheAliasWithoutTheDirectory() {
    startCluster(1, 7);
    List<ClientCore> clients = connectClients(12);
    cluster.waitUntil(startSwitch(2)::isDone);

    cluster.haltGroups(addresses, Ids.DIRECTORY);
    clients.forEach(this::startRequest);

    checkOutcomes();
  }

  @Test
  void repairKeepsThePointsAndTheFenceOfEveryCollection() {
    startCluster(1, 3);
    List<ClientCore> clients = connectClients(12);
    cluster.waitUntil(startSwitch(2)::isDone);
    ClusterMap map = servers.getFirst().node.getContext().map();
    CollectionSpec blue = map.getCollections().resolveName("blue").spec();
    CollectionSpec green = map.getCollections().resolveName("green").spec();
    long[] lostIds =
        map.getActivePlacements().stream()
            .mapToLong(Placement::groupId)
            .filter(id -> id == Ids.DIRECTORY || (Ids.isCell(id) ? blue : green).hasGroup(id))
            .toArray();

    cluster.haltGroups(addresses, lostIds);
    var options =
        new RecoveryOptions(false, /* trustsDisks= */ false, /* acceptsDataLoss= */ false);
    RecoveryReport report = cluster.await(() -> admin.recoverGroups(options, _ -> {}));
    assertThat(report.state()).as(report.error()).isEqualTo(RecoveryReport.State.SUCCEEDED);
    cluster.waitForReadOnlyPeriod();

    clients.forEach(this::startRequest);
    cluster.waitUntil(() -> openRequestCount == 0);
    cluster.waitUntil(startSwitch(1)::isDone);
    clients.forEach(this::startRequest);
    checkOutcomes();
    assertThat(acknowledgedSwitchCount).isEqualTo(3);
  }

  private void startCluster(long seed, int nodeCount) {
    cluster = new ManualCluster(seed, /* isMultiCore= */ seed % 2 == 0);
    random = cluster.events.getRandom();
    cluster.settings = new ClusterSettings(1, 2, 40, true);
    cluster.plannerOptions =
        PlannerOptions.createAccelerated()
            .withChurnInterval(nodeCount > 3 ? MILLISECONDS.toNanos(200) : 0);
    addresses = IntStream.range(0, nodeCount).mapToObj("a%d:1"::formatted).toList();
    servers = new ArrayList<>(cluster.foundCluster(addresses, nodeCount));
    admin = cluster.connect(addresses);
    IntStream.range(0, TARGETS.size()).forEach(this::fillCollection);
    cluster.runSeconds(10);
    cluster.waitUntil(startSwitch(1)::isDone);
  }

  private void fillCollection(int target) {
    String name = TARGETS.get(target);
    long[] ids = LongStream.range(0, POINT_COUNT).toArray();
    float[] vectors = new float[POINT_COUNT];
    for (int id = 0; id < POINT_COUNT; id++) {
      vectors[id] = getPosition(target, id);
    }
    cluster.await(
        () -> admin.changeCatalog(new CreateCollection(name, CollectionOptions.create(1))));
    cluster.await(() -> admin.getCollection(name).upsert(ids, vectors, null));
  }

  /** Each collection has the same ids at other positions. */
  private static float getPosition(int target, long id) {
    return id + target / 8f;
  }

  private List<ClientCore> connectClients(int count) {
    List<ClientCore> clients =
        Stream.generate(() -> cluster.connect(addresses).getCollection(ALIAS))
            .limit(count)
            .toList();
    clients.forEach(client -> cluster.await(() -> client.get(0)));
    return clients;
  }

  private CompletableFuture<?> startSwitch(int target) {
    switches.add(target);
    return cluster.startRequest(
        () ->
            admin
                .changeCatalog(new SetAlias(ALIAS, TARGETS.get(target)))
                .thenRun(() -> acknowledgedSwitchCount++));
  }

  private void dropMapUpdates(long durationNanos) {
    cluster.network.addRule(
        (_, _, type) ->
            type.equals("ReportReply") || type.equals("SyncReply") ? SimulatedNetwork.Rule.DROP : 0,
        durationNanos);
  }

  /** Crashes, pauses or cuts off one node, within the next switch. */
  private void injectFault() {
    cluster.waitUntilRecovered(servers);
    int index = random.nextInt(servers.size());
    Server server = servers.get(index);
    long durationNanos = MILLISECONDS.toNanos(random.nextInt(200, 3000));
    switch (random.nextInt(3)) {
      case 0 -> {
        server.kill();
        servers.set(index, cluster.start(server.address, addresses, server.disk));
      }
      case 1 ->
          cluster.events.schedule(
              MILLISECONDS.toNanos(random.nextInt(40)), () -> server.process.pause(durationNanos));
      default ->
          cluster.events.schedule(
              MILLISECONDS.toNanos(random.nextInt(40)),
              () ->
                  cluster.network.addRule(
                      (source, destination, _) ->
                          source.equals(server.address) || destination.equals(server.address)
                              ? SimulatedNetwork.Rule.DROP
                              : 0,
                      durationNanos));
    }
  }

  private void startRequest(ClientCore client) {
    openRequestCount++;
    cluster.clientProcess.execute(
        () -> {
          int firstSwitchIndex = acknowledgedSwitchCount - 1;
          Supplier<Set<Integer>> getAllowedTargets =
              () -> Set.copyOf(switches.subList(firstSwitchIndex, switches.size()));
          var _ =
              sendRequest(client, getAllowedTargets)
                  .whenComplete(
                      (_, failure) -> {
                        openRequestCount--;
                        if (failure != null) {
                          defects.add(failure.toString());
                        }
                      });
        });
  }

  private CompletableFuture<?> sendRequest(
      ClientCore client, Supplier<Set<Integer>> getAllowedTargets) {
    int id = random.nextInt(POINT_COUNT);
    return switch (random.nextInt(4)) {
      case 0 ->
          client
              .get(id)
              .thenAccept(
                  vector ->
                      assertThat(getAllowedTargets.get())
                          .as("get")
                          .anyMatch(target -> vector.orElseThrow()[0] == getPosition(target, id)));
      case 1 -> {
        long firstId = nextWrittenId;
        nextWrittenId += WRITE_SIZE;
        float[] vectors = new float[WRITE_SIZE];
        Arrays.fill(vectors, (float) firstId);
        yield client
            .upsert(LongStream.range(firstId, firstId + WRITE_SIZE).toArray(), vectors, null)
            .thenRun(() -> writes.add(new AcknowledgedWrite(firstId, getAllowedTargets.get())));
      }
      default ->
          client
              .search(Query.create(new float[] {id}, NEIGHBOR_COUNT))
              .thenAccept(
                  result ->
                      assertThat(getAllowedTargets.get())
                          .as("search")
                          .anyMatch(
                              target -> result.neighbors().equals(findNeighbors(target, id))));
    };
  }

  private static List<Neighbor> findNeighbors(int target, float query) {
    return LongStream.range(0, POINT_COUNT)
        .mapToObj(id -> new Neighbor(id, Math.pow(getPosition(target, id) - query, 2)))
        .sorted(Comparator.comparingDouble(Neighbor::squaredDistance))
        .limit(NEIGHBOR_COUNT)
        .toList();
  }

  /** Each write must be whole in one collection that it was allowed to reach, and in no other. */
  private void checkOutcomes() {
    cluster.waitUntil(() -> openRequestCount == 0);
    assertThat(defects).isEmpty();
    assertThat(writes).isNotEmpty();
    var targetsById = new HashMap<Long, List<Integer>>();
    for (int target = 0; target < TARGETS.size(); target++) {
      ClientCore collection = admin.getCollection(TARGETS.get(target));
      List<Neighbor> points =
          cluster
              .await(() -> collection.search(Query.create(new float[1], Limits.MAX_K)))
              .neighbors();
      assertThat(points.subList(0, NEIGHBOR_COUNT)).isEqualTo(findNeighbors(target, 0));
      assertThat(points).filteredOn(point -> point.id() < POINT_COUNT).hasSize(POINT_COUNT);
      for (Neighbor point : points) {
        targetsById.computeIfAbsent(point.id(), _ -> new ArrayList<>()).add(target);
      }
    }
    for (AcknowledgedWrite write : writes) {
      List<Integer> targets = targetsById.get(write.firstId());
      assertThat(targets).hasSize(1).isSubsetOf(write.allowedTargets());
      for (int row = 1; row < WRITE_SIZE; row++) {
        assertThat(targetsById.get(write.firstId() + row)).isEqualTo(targets);
      }
    }
  }
}
