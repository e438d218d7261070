package dev.coppice.cli.chaos;

import dev.coppice.bench.history.CheckedPayloads;
import dev.coppice.client.Query;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.stream.LongStream;

/**
 * The requests of a fault test, chosen to expose errors. Half of them concern a few contended ids.
 * Upserts move points between overlapping clusters, so that queries need several cells and meet
 * moving points. Each write is followed at once by a read of the id through another client.
 * Thread-safe.
 */
final class RequestMix {
  /** The ids are consecutive from here, and span the change of sign at 2^63. */
  private static final long FIRST_ID = Long.MAX_VALUE - 99;

  private static final int CONTENDED_ID_COUNT = 200;
  private static final int CLUSTER_COUNT = 12;
  private static final int MAX_BATCH_SIZE = 8;
  private static final int MAX_K = 20;

  private final List<RecordingClient> clients;
  private final int dimension;

  /** The last vector sent for each id, near which a query is most likely to find an error. */
  private final AtomicReferenceArray<float[]> recentVectors;

  RequestMix(List<RecordingClient> clients, int dimension, int pointCount) {
    this.clients = clients;
    this.dimension = dimension;
    recentVectors = new AtomicReferenceArray<>(pointCount);
    for (int index = 0; index < pointCount; index++) {
      recentVectors.setPlain(index, new float[dimension]);
    }
  }

  boolean containsId(long id) {
    return Long.compareUnsigned(id - FIRST_ID, recentVectors.length()) < 0;
  }

  /** Upserts the ids with an index from {@code startIndex} to before {@code endIndex}. */
  void insertPoints(int startIndex, int endIndex, SplittableRandom random) {
    long[] ids = LongStream.range(startIndex, endIndex).map(index -> FIRST_ID + index).toArray();
    pickClient(random).write(ids, generateVectors(ids, random));
  }

  void sendRequest(SplittableRandom random) {
    int percentile = random.nextInt(100);
    if (percentile < 8 && clients.getFirst().hasPayloads()) {
      changeAndRead(random);
    } else if (percentile < 30) {
      writeAndRead(random);
    } else if (percentile < 40) {
      pickClient(random).getPoint(pickId(random));
    } else if (percentile < 70) {
      search(getRecentVector(pickId(random)), random);
    } else {
      search(generateVector(random), random);
    }
  }

  void search(float[] vector, SplittableRandom random) {
    // A rare large k makes a query span many cells.
    int k = random.nextInt(100) == 0 ? 20 * MAX_K : random.nextInt(1, MAX_K + 1);
    Query query = Query.create(vector, k);
    pickClient(random)
        .searchWithAnyFilter(random.nextInt(4) == 0 ? query.withPartialAllowed() : query);
  }

  private void writeAndRead(SplittableRandom random) {
    int idCount = random.nextInt(4) == 0 ? random.nextInt(1, MAX_BATCH_SIZE + 1) : 1;
    long[] ids = LongStream.generate(() -> pickId(random)).limit(idCount).distinct().toArray();
    float[] oldVector = getRecentVector(ids[0]);
    float[] vectors = random.nextInt(5) == 0 ? new float[0] : generateVectors(ids, random);
    pickClient(random).write(ids, vectors);
    readAfterWrite(ids[0], oldVector, random);
  }

  /** Sends one of the writes whose effect depends on the stored point. */
  private void changeAndRead(SplittableRandom random) {
    long id = pickId(random);
    if (random.nextInt(20) == 0) {
      pickClient(random).deleteByFilter(id);
    } else {
      pickClient(random).updatePayload(id, random.nextInt(1, CheckedPayloads.REVISION_BOUND));
    }
    readAfterWrite(id, getRecentVector(id), random);
  }

  private void readAfterWrite(long id, float[] oldVector, SplittableRandom random) {
    switch (random.nextInt(3)) {
      case 0 -> pickClient(random).getPoint(id);
      case 1 -> search(oldVector, random);
      default -> search(getRecentVector(id), random);
    }
  }

  private float[] generateVectors(long[] ids, SplittableRandom random) {
    var vectors = new float[ids.length * dimension];
    for (int row = 0; row < ids.length; row++) {
      // After a short move, both vectors lie in the ball of one query.
      float[] vector =
          random.nextInt(3) == 0
              ? addNoise(getRecentVector(ids[row]), 0.2, random)
              : generateVector(random);
      recentVectors.set((int) (ids[row] - FIRST_ID), vector);
      System.arraycopy(vector, 0, vectors, row * dimension, dimension);
    }
    return vectors;
  }

  private float[] generateVector(SplittableRandom random) {
    var center = new float[dimension];
    Arrays.fill(center, 2 * random.nextInt(CLUSTER_COUNT));
    return addNoise(center, 1, random);
  }

  private static float[] addNoise(float[] center, double deviation, SplittableRandom random) {
    var vector = new float[center.length];
    for (int index = 0; index < vector.length; index++) {
      vector[index] = (float) random.nextGaussian(center[index], deviation);
    }
    return vector;
  }

  private float[] getRecentVector(long id) {
    return recentVectors.get((int) (id - FIRST_ID));
  }

  private long pickId(SplittableRandom random) {
    int pointCount = recentVectors.length();
    return FIRST_ID
        + random.nextInt(
            random.nextBoolean() ? Math.min(CONTENDED_ID_COUNT, pointCount) : pointCount);
  }

  private RecordingClient pickClient(SplittableRandom random) {
    return clients.get(random.nextInt(clients.size()));
  }
}
