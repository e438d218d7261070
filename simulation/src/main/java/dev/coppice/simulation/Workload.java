package dev.coppice.simulation;

import dev.coppice.client.Query;
import java.util.Arrays;
import java.util.random.RandomGenerator;

/** Generates requests on few ids, so that writes conflict and points move between cells. */
final class Workload {
  private static final int ID_COUNT = 200;
  private static final int HOT_ID_COUNT = 8;
  private static final int GRID_SIZE = 12;

  private final EventQueue events;
  private final RandomGenerator random;
  private final int dimension;
  private final long[] ids;

  /** Whether components are small integers, which causes ties and points on split planes. */
  private final boolean isGrid;

  private boolean isStopped;

  Workload(EventQueue events, int dimension) {
    this.events = events;
    this.dimension = dimension;
    random = events.getRandom();
    ids = random.longs().distinct().limit(ID_COUNT).toArray();
    isGrid = random.nextInt(4) == 0;
  }

  /** Sends random requests at random intervals, whether or not earlier ones have completed. */
  void start(SimulatedClient client) {
    if (!isStopped) {
      sendRandomRequest(client);
      events.schedule(events.drawDuration(1, 200), () -> start(client));
    }
  }

  void stop() {
    isStopped = true;
  }

  void upsertAll(SimulatedClient client) {
    client.write(ids, createVectors(ids.length));
  }

  void readAll(SimulatedClient client) {
    Arrays.stream(ids).forEach(client::getPoint);
    client.search(Query.create(createVectors(1), ID_COUNT + 1));
  }

  private void sendRandomRequest(SimulatedClient client) {
    switch (random.nextInt(10)) {
      case 0, 1, 2 -> {
        long[] batch = drawIds(random.nextInt(1, 8));
        client.write(batch, createVectors(batch.length));
      }
      case 3 -> client.write(drawIds(random.nextInt(1, 4)), new float[0]);
      case 4 -> client.getPoint(drawIds(1)[0]);
      case 5 -> client.search(Query.create(createVectors(1), ID_COUNT + 1));
      case 6 -> client.search(createQuery().withPartialAllowed());
      default -> client.search(createQuery());
    }
  }

  private Query createQuery() {
    return Query.create(createVectors(1), random.nextInt(1, 40));
  }

  private long[] drawIds(int count) {
    int bound = random.nextInt(4) == 0 ? HOT_ID_COUNT : ID_COUNT;
    return random.ints(0, bound).distinct().limit(count).mapToLong(index -> ids[index]).toArray();
  }

  private float[] createVectors(int count) {
    float[] vectors = new float[count * dimension];
    for (int index = 0; index < vectors.length; index++) {
      vectors[index] = isGrid ? random.nextInt(GRID_SIZE) : random.nextFloat(-1, 1);
    }
    return vectors;
  }
}
