package dev.coppice.bench.workload;

import dev.coppice.bench.data.Dataset;
import dev.coppice.bench.data.RandomStream;
import dev.coppice.bench.data.Rows;
import dev.coppice.bench.workload.Writes.Mutation;
import java.util.function.LongFunction;
import java.util.random.RandomGenerator;

/**
 * Unbounded write sequences, as functions of a write's index in the whole workload. Base ids are
 * row indexes, and the insert with index {@code i} creates the id {@code baseCount + i}.
 */
record WritePatterns(Dataset dataset, long baseCount, RandomStream stream) {
  /** The number of ids that {@link #createRegionUpdates} rewrites. */
  private static final int UPDATED_ID_COUNT = 2_000;

  /** 50% inserts into new clusters, 25% upserts of base ids to a random position, 25% deletes. */
  LongFunction<Mutation> createMixedWrites() {
    return index -> {
      RandomGenerator random = stream.createGenerator(index);
      return switch (random.nextInt(8)) {
        case 0, 1 -> new Mutation(random.nextLong(baseCount), dataset.updatedVectors(), index);
        case 2 -> Mutation.createDelete(random.nextLong(baseCount));
        case 3 -> Mutation.createDelete(pickEarlierId(random, index));
        default -> new Mutation(baseCount + index, dataset.newVectors(), index);
      };
    };
  }

  /** 80% inserts into {@code region}, 10% upserts within it, 5% upserts out of it, 5% deletes. */
  LongFunction<Mutation> createRegionWrites(Rows region) {
    Rows vectors = Dataset.perturbRows(region, stream.derive("region"));
    return index -> {
      RandomGenerator random = stream.createGenerator(index);
      return switch (random.nextInt(20)) {
        case 0, 1 -> new Mutation(pickEarlierId(random, index), vectors, index);
        case 2 -> new Mutation(pickEarlierId(random, index), dataset.updatedVectors(), index);
        case 3 -> Mutation.createDelete(pickEarlierId(random, index));
        default -> new Mutation(baseCount + index, vectors, index);
      };
    };
  }

  /** Moves a few ids into and out of {@code region} and deletes them, so that it does not grow. */
  LongFunction<Mutation> createRegionUpdates(Rows region) {
    Rows vectors = Dataset.perturbRows(region, stream.derive("region"));
    return index -> {
      RandomGenerator random = stream.createGenerator(index);
      long id = baseCount + random.nextInt(UPDATED_ID_COUNT);
      return switch (random.nextInt(4)) {
        case 0 -> Mutation.createDelete(id);
        case 1 -> new Mutation(id, dataset.updatedVectors(), index);
        default -> new Mutation(id, vectors, index);
      };
    };
  }

  /** Alternately inserts a point into a new cluster and deletes the oldest point. */
  LongFunction<Mutation> createChurn() {
    return index ->
        index % 2 == 0
            ? new Mutation(baseCount + index / 2, dataset.newVectors(), index / 2)
            : Mutation.createDelete(index / 2);
  }

  private long pickEarlierId(RandomGenerator random, long index) {
    return baseCount + random.nextLong(index + 1);
  }
}
