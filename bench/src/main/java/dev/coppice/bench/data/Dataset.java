package dev.coppice.bench.data;

import dev.coppice.geometry.Distance;
import java.math.BigInteger;
import java.util.Comparator;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * The vectors from which scenarios are composed. Queries are sampled independently of the base.
 *
 * @param shuffledBase the base distribution in random order
 * @param orderedBase the base distribution, one cluster after another
 * @param uniformQueries distributed like the base
 * @param skewedQueries with Zipf-distributed cluster popularity
 * @param orderedQueries in the cluster order of {@code orderedBase}
 * @param updatedVectors unbounded, distributed like the base
 * @param newVectors unbounded, in clusters that the base lacks
 */
public record Dataset(
    Rows base,
    Rows shuffledBase,
    Rows orderedBase,
    Rows uniformQueries,
    Rows skewedQueries,
    Rows orderedQueries,
    Rows updatedVectors,
    Rows newVectors) {
  private static final int MAX_REGION_CANDIDATE_COUNT = 1_000_000;
  private static final float MAX_PERTURBATION_WEIGHT = 0.2f;
  private static final double GOLDEN_SECTION = 0.618;

  /**
   * Wraps existing data. Its clusters are unknown, so every query sequence is {@code queries}, and
   * written vectors are perturbed base rows.
   */
  public static Dataset wrapRows(Rows base, Rows queries, long seed) {
    if (base.dimension() != queries.dimension() || base.count() == 0 || queries.count() == 0) {
      throw new IllegalArgumentException(
          "base with shape=[%d, %d] and queries with shape=[%d, %d] must have rows of equal dimension"
              .formatted(base.count(), base.dimension(), queries.count(), queries.dimension()));
    }
    var stream = new RandomStream(seed);
    return new Dataset(
        base,
        shuffleRows(base),
        base,
        queries,
        queries,
        queries,
        perturbRows(base, stream.derive("updates")),
        perturbRows(base, stream.derive("new data")));
  }

  /** Returns unbounded distinct vectors, each near a random row of {@code source}. */
  public static Rows perturbRows(Rows source, RandomStream stream) {
    return new Rows(
        source.dimension(),
        Rows.UNBOUNDED,
        row -> {
          RandomGenerator random = stream.createGenerator(row);
          float[] vector = source.readRow(random.nextLong(source.count())).clone();
          float[] other = source.readRow(random.nextLong(source.count()));
          float weight = random.nextFloat(MAX_PERTURBATION_WEIGHT);
          // A convex combination stays finite and inside a convex region.
          for (int index = 0; index < vector.length; index++) {
            vector[index] =
                (float) ((1.0 - weight) * vector[index] + (double) weight * other[index]);
          }
          return vector;
        });
  }

  /**
   * Returns the uniform queries inside a ball that holds {@code fraction} of the data. The ball is
   * centered on a random query.
   */
  public Rows findRegion(double fraction, RandomGenerator random) {
    Rows candidates = uniformQueries.limit(Math.min(MAX_REGION_CANDIDATE_COUNT, 10 * base.count()));
    int candidateCount = (int) candidates.count();
    float[] center = candidates.readRow(random.nextInt(candidateCount));
    double[] distances =
        IntStream.range(0, candidateCount)
            .parallel()
            .mapToDouble(row -> Distance.computeSquaredDistance(center, candidates.readRow(row)))
            .toArray();
    float[][] vectors =
        IntStream.range(0, candidateCount)
            .boxed()
            .sorted(Comparator.comparingDouble(row -> distances[row]))
            .limit((long) Math.ceil(fraction * candidateCount))
            .map(candidates::readRow)
            .toArray(float[][]::new);
    return new Rows(base.dimension(), vectors.length, row -> vectors[(int) row]);
  }

  /** Permutes the rows by a stride that is coprime to their count. */
  public static Rows shuffleRows(Rows rows) {
    BigInteger count = BigInteger.valueOf(rows.count());
    long stride =
        LongStream.iterate((long) (GOLDEN_SECTION * rows.count()), value -> value + 1)
            .filter(value -> count.gcd(BigInteger.valueOf(value)).equals(BigInteger.ONE))
            .findFirst()
            .orElseThrow();
    return rows.select(rows.count(), row -> Math.multiplyExact(row, stride) % rows.count());
  }
}
