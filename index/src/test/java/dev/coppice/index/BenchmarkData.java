package dev.coppice.index;

import dev.coppice.geometry.Distance;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.FloatBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.SplittableRandom;

/** Reads vectors and divides them into cells, for the benchmarks of this package. */
final class BenchmarkData {
  static final int DIMENSION = Integer.getInteger("dimension", 64);

  private static final int SAMPLES_PER_CELL = 2000;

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

  /** Returns the centers that online k-means finds. */
  static float[][] findCenters(float[][] base, int cellCount) {
    var random = new SplittableRandom(3);
    float[][] centers = new float[cellCount][];
    Arrays.setAll(centers, _ -> base[random.nextInt(base.length)].clone());
    int[] sampleCounts = new int[cellCount];
    for (int step = 0; step < SAMPLES_PER_CELL * cellCount; step++) {
      float[] vector = base[random.nextInt(base.length)];
      int cell = findNearestCenter(centers, vector);
      sampleCounts[cell]++;
      for (int index = 0; index < DIMENSION; index++) {
        centers[cell][index] += (vector[index] - centers[cell][index]) / (float) sampleCounts[cell];
      }
    }
    return centers;
  }

  static int findNearestCenter(float[][] centers, float[] vector) {
    int nearest = 0;
    double minDistance = Double.POSITIVE_INFINITY;
    for (int cell = 0; cell < centers.length; cell++) {
      double distance = Distance.computeSquaredDistance(vector, centers[cell]);
      if (distance < minDistance) {
        nearest = cell;
        minDistance = distance;
      }
    }
    return nearest;
  }

  /** Returns, by cell, the squared distance from {@code query} to the farthest bisector. */
  static double[] computeCellBounds(float[][] centers, float[] query) {
    double[] distances = new double[centers.length];
    Arrays.setAll(distances, cell -> Distance.computeSquaredDistance(query, centers[cell]));
    double[] bounds = new double[centers.length];
    for (int cell = 0; cell < centers.length; cell++) {
      for (int other = 0; other < centers.length; other++) {
        double excess = distances[cell] - distances[other];
        if (excess > 0) {
          double separation = Distance.computeSquaredDistance(centers[cell], centers[other]);
          bounds[cell] = Math.max(bounds[cell], excess * excess / (4 * separation));
        }
      }
    }
    return bounds;
  }
}
