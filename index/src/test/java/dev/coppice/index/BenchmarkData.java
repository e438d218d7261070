package dev.coppice.index;

import dev.coppice.geometry.Distance;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.FloatBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/** Reads vectors and divides them into cells, for the benchmarks of this package. */
final class BenchmarkData {
  static final int DIMENSION = Integer.getInteger("dimension", 64);

  private static final int SAMPLE_COUNT = 4000;

  /**
   * The region of a cell: the points that are nearer to each inner center than to its outer one.
   */
  record Cell(List<float[]> rows, List<float[]> innerCenters, List<float[]> outerCenters) {
    /** Returns a lower bound on the squared distance from {@code query} to the region. */
    double computeBound(float[] query) {
      double bound = 0;
      for (int index = 0; index < innerCenters.size(); index++) {
        float[] inner = innerCenters.get(index);
        float[] outer = outerCenters.get(index);
        double excess = Math.max(0, computeExcess(query, inner, outer));
        bound =
            Math.max(bound, excess * excess / (4 * Distance.computeSquaredDistance(inner, outer)));
      }
      return bound;
    }

    private Cell createChild(float[] inner, float[] outer) {
      return new Cell(
          rows.stream().filter(row -> computeExcess(row, inner, outer) < 0).toList(),
          Stream.concat(innerCenters.stream(), Stream.of(inner)).toList(),
          Stream.concat(outerCenters.stream(), Stream.of(outer)).toList());
    }
  }

  private BenchmarkData() {}

  /** Reads a float32 .npy file of format 1.0 whose rows have {@link #DIMENSION} components. */
  static float[][] readVectors(Path file) throws IOException {
    ByteBuffer bytes = ByteBuffer.wrap(Files.readAllBytes(file)).order(ByteOrder.LITTLE_ENDIAN);
    FloatBuffer components = bytes.position(10 + bytes.getShort(8)).asFloatBuffer();
    float[][] vectors = new float[components.remaining() / DIMENSION][DIMENSION];
    for (float[] vector : vectors) {
      components.get(vector);
    }
    return vectors;
  }

  /** Splits {@code base} by 2-means until no cell has more than {@code maxRowCount} rows. */
  static List<Cell> divideIntoCells(float[][] base, int maxRowCount) {
    var random = new SplittableRandom(3);
    var pending = new ArrayDeque<>(List.of(new Cell(List.of(base), List.of(), List.of())));
    List<Cell> cells = new ArrayList<>();
    while (!pending.isEmpty()) {
      Cell cell = pending.remove();
      if (cell.rows().size() <= maxRowCount) {
        cells.add(cell);
        continue;
      }
      float[][] centers = findTwoMeans(cell.rows(), random);
      Cell first = cell.createChild(centers[0], centers[1]);
      if (Math.abs((double) first.rows().size() / cell.rows().size() - 0.5) > 0.35) {
        pending.add(cell);
      } else {
        pending.add(first);
        pending.add(cell.createChild(centers[1], centers[0]));
      }
    }
    return cells;
  }

  private static float[][] findTwoMeans(List<float[]> rows, SplittableRandom random) {
    float[][] centers = new float[2][];
    Arrays.setAll(centers, _ -> rows.get(random.nextInt(rows.size())).clone());
    int[] counts = {1, 1};
    for (int step = 0; step < SAMPLE_COUNT; step++) {
      float[] row = rows.get(random.nextInt(rows.size()));
      int side = computeExcess(row, centers[0], centers[1]) < 0 ? 0 : 1;
      counts[side]++;
      for (int index = 0; index < DIMENSION; index++) {
        centers[side][index] += (row[index] - centers[side][index]) / (float) counts[side];
      }
    }
    return centers;
  }

  private static double computeExcess(float[] vector, float[] inner, float[] outer) {
    return Distance.computeSquaredDistance(vector, inner)
        - Distance.computeSquaredDistance(vector, outer);
  }
}
