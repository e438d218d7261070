package dev.coppice.index;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.FloatBuffer;
import java.nio.file.Files;
import java.nio.file.Path;

/** Reads the vectors of a benchmark. */
final class BenchmarkData {
  static final int DIMENSION = Integer.getInteger("dimension", 64);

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
}
