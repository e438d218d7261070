package dev.coppice.simulation;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.coppice.bench.history.CheckedPayloads;
import dev.coppice.bench.history.HistoryEvent.WriteRequest;
import dev.coppice.client.Query;
import dev.coppice.protocol.cluster.Ids;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The clients and their requests. The ids are few, so that writes conflict and points move between
 * cells. Requests come in bursts, because only concurrent requests can race.
 */
final class Workload {
  private static final int HOT_ID_COUNT = 8;
  private static final DurationRange BURST_DURATION = new DurationRange(1, 100);
  private static final long REQUEST_WAIT_NANOS = SECONDS.toNanos(30);

  /** The ends of the signed and unsigned ranges, and ids that a double cannot tell apart. */
  private static final long[] BOUNDARY_IDS = {
    0, -1, Long.MIN_VALUE, Long.MAX_VALUE, 1L << 53, (1L << 53) + 1
  };

  private final Environment environment;
  private final EventQueue events;
  private final RandomGenerator random;
  private final SimulatedCluster cluster;
  private final History history;
  private final long[] ids;
  private final List<SimulatedClient> clients = new ArrayList<>();
  private final Map<SimulatedMachine, SimulatedClient> pinnedClients = new LinkedHashMap<>();
  private final Map<Long, float[]> vectorsById = new LinkedHashMap<>();
  private Runnable acknowledgmentListener = () -> {};
  private boolean isRunning;

  /** Connects the clients to a cluster whose nodes are ready. */
  Workload(Environment environment, SimulatedCluster cluster, boolean hasPayloads) {
    history = new History(hasPayloads);
    this.environment = environment;
    this.cluster = cluster;
    events = environment.events();
    random = events.getRandom();
    ids =
        LongStream.concat(Arrays.stream(BOUNDARY_IDS), random.longs())
            .distinct()
            .limit(environment.parameters().idCount())
            .toArray();
    List<String> seeds = cluster.getSeeds();
    for (int index = 0; index < environment.parameters().clientCount(); index++) {
      clients.add(new SimulatedClient(environment, history, index, seeds, null));
    }
    for (SimulatedMachine machine : cluster.getMachines()) {
      String address = machine.getAddress();
      pinnedClients.put(
          machine,
          new SimulatedClient(
              environment,
              history,
              clients.size() + pinnedClients.size(),
              List.of(address),
              address));
    }
    waitForRequests();
    if (hasPayloads) {
      clients.getFirst().declareBucketField();
      requireSuccess("while the field was declared");
    }
  }

  History getHistory() {
    return history;
  }

  SimulatedClient chooseClient() {
    return events.chooseElement(clients);
  }

  /** Returns a random client, and the one that is pinned to {@code machine}, if any. */
  List<SimulatedClient> chooseClients(SimulatedMachine machine) {
    SimulatedClient pinnedClient = pinnedClients.get(machine);
    return pinnedClient == null ? List.of(chooseClient()) : List.of(chooseClient(), pinnedClient);
  }

  /** Returns the vectors of the last {@link #upsertAll}. */
  Map<Long, float[]> getVectorsById() {
    return Collections.unmodifiableMap(vectorsById);
  }

  void setAcknowledgmentListener(Runnable acknowledgmentListener) {
    this.acknowledgmentListener = acknowledgmentListener;
  }

  /** Starts a burst per {@code interval}, whether or not earlier requests have completed. */
  void start(DurationRange interval) {
    isRunning = true;
    scheduleBurst(interval);
  }

  void stop() {
    isRunning = false;
  }

  /** Sends up to {@code maxRequestCount} random requests in the next milliseconds. */
  void sendBurst(int maxRequestCount) {
    long durationNanos = events.drawNanos(BURST_DURATION);
    for (int count = random.nextInt(maxRequestCount); count >= 0; count--) {
      events.schedule(
          random.nextLong(durationNanos),
          () -> {
            if (isRunning) {
              sendRandomRequest();
            }
          });
    }
  }

  void upsertAll() {
    float[] vectors = createVectors(ids.length);
    for (int row = 0; row < ids.length; row++) {
      vectorsById.put(ids[row], getRow(vectors, row));
    }
    chooseClient().write(ids, vectors, _ -> {});
  }

  void deleteHalf() {
    chooseClient().write(drawIds(ids.length / 2, ids.length), new float[0], _ -> {});
  }

  /** Reads every point from its ID shard and from its cell. */
  void readAll() {
    Arrays.stream(ids).forEach(chooseClient()::getPoint);
    chooseClient().search(createQueryForAll().withPartialAllowed());
  }

  /** Asks {@code machine} for every point, and for some that its own ID shard replicas hold. */
  void readAllFrom(SimulatedMachine machine) {
    SimulatedClient client = pinnedClients.get(machine);
    if (client != null) {
      client.search(createQueryForAll());
      client.search(createQuery());
      getLocalPoint(machine, client, drawIds(1)[0]);
    }
  }

  Query createQuery() {
    Query query = Query.create(createVectors(1), 1 + random.nextInt(1 << random.nextInt(6)));
    return random.nextInt(4) == 0 ? query.withPartialAllowed() : query;
  }

  float[] createVectors(int count) {
    RunParameters parameters = environment.parameters();
    int dimension = parameters.settings().dimension();
    float[] vectors = new float[count * dimension];
    for (int row = 0; row < count; row++) {
      float[] vector =
          parameters.distribution().createVector(dimension, events.getNowNanos(), random);
      System.arraycopy(vector, 0, vectors, row * dimension, dimension);
    }
    return vectors;
  }

  long[] drawIds(int count, int indexBound) {
    return random
        .ints(0, indexBound)
        .distinct()
        .limit(count)
        .mapToLong(index -> ids[index])
        .toArray();
  }

  long getShardGroupId(long id) {
    return Ids.getShardGroupId(
        Ids.findShardIndex(id, environment.parameters().settings().shardCount()));
  }

  void waitForRequests() {
    events.waitUntilResolved(
        () ->
            clients.stream().allMatch(SimulatedClient::isIdle)
                    && pinnedClients.values().stream().allMatch(SimulatedClient::isIdle)
                ? null
                : "a request has outlived its deadline",
        REQUEST_WAIT_NANOS);
  }

  /**
   * Waits for all requests, and describes a failure since the previous call, if any. Pinned clients
   * may always fail.
   */
  @Nullable String takeFailure() {
    waitForRequests();
    String firstFailure = null;
    for (SimulatedClient client : clients) {
      String failure = client.takeFailure();
      firstFailure = firstFailure == null ? failure : firstFailure;
    }
    return firstFailure;
  }

  /** Requires that no request has failed since the previous call or {@link #takeFailure}. */
  void requireSuccess(String phase) {
    String failure = takeFailure();
    if (failure != null) {
      throw new AssertionError("a request failed " + phase + ": " + failure);
    }
  }

  private void scheduleBurst(DurationRange interval) {
    events.schedule(
        events.drawNanos(interval),
        () -> {
          if (isRunning) {
            sendBurst(8);
            scheduleBurst(interval);
          }
        });
  }

  private void sendRandomRequest() {
    SimulatedClient client = chooseClient();
    if (history.hasPayloads && random.nextInt(5) == 0) {
      sendPayloadRequest(client);
      return;
    }
    switch (random.nextInt(12)) {
      case 0, 1, 2, 3 -> {
        long[] batch = drawIds(random.nextInt(1, 8));
        client.write(batch, createVectors(batch.length), this::readAfterWrite);
      }
      case 4 -> client.write(drawIds(random.nextInt(1, 4)), new float[0], this::readAfterWrite);
      case 5 -> client.getPoint(drawIds(1)[0]);
      case 6, 7 -> client.searchWithAnyFilter(createQueryForAll());
      case 8 -> {
        SimulatedClient pinnedClient = pinnedClients.get(cluster.chooseMachine());
        if (pinnedClient != null) {
          pinnedClient.searchWithAnyFilter(createQuery());
        }
      }
      default -> client.searchWithAnyFilter(createQuery());
    }
  }

  private void sendPayloadRequest(SimulatedClient client) {
    switch (random.nextInt(8)) {
      case 0 -> client.deleteByFilter(drawIds(1)[0]);
      case 1 -> client.getPoints(drawIds(random.nextInt(1, 8)));
      case 2 -> client.scrollAllPoints(random.nextInt(ids.length / 3, ids.length + 2));
      default ->
          client.updatePayload(drawIds(1)[0], random.nextInt(1, CheckedPayloads.REVISION_BOUND));
    }
  }

  /** Some replica is most likely to be stale right after an acknowledgment. */
  private void readAfterWrite(WriteRequest write) {
    if (!isRunning || !write.error().isEmpty()) {
      return;
    }
    SimulatedMachine machine = cluster.chooseMachine();
    SimulatedClient client = pinnedClients.get(machine);
    if (client != null) {
      if (write.vectors().length > 0 && random.nextInt(4) > 0) {
        client.searchWithAnyFilter(Query.create(getRow(write.vectors(), 0), random.nextInt(1, 4)));
      } else {
        getLocalPoint(machine, client, write.ids()[0]);
      }
    }
    acknowledgmentListener.run();
  }

  private float[] getRow(float[] vectors, int row) {
    int dimension = environment.parameters().settings().dimension();
    return Arrays.copyOfRange(vectors, row * dimension, (row + 1) * dimension);
  }

  private void getLocalPoint(SimulatedMachine machine, SimulatedClient client, long id) {
    if (machine.findReplica(getShardGroupId(id)) != null) {
      client.getPoint(id);
    }
  }

  Query createQueryForAll() {
    return Query.create(createVectors(1), ids.length + 1);
  }

  private long[] drawIds(int count) {
    return drawIds(count, random.nextInt(4) == 0 ? HOT_ID_COUNT : ids.length);
  }
}
