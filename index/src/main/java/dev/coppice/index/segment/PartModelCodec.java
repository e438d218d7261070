package dev.coppice.index.segment;

import dev.coppice.index.part.BoxGrid;
import dev.coppice.index.part.CodeLayout;
import dev.coppice.index.part.CodeStage;
import dev.coppice.index.part.Codebook;
import dev.coppice.index.part.FeatureMap;
import dev.coppice.index.part.PartModel;
import java.nio.ByteBuffer;
import java.util.Objects;

/**
 * Stores a {@link PartModel} as its components in declaration order, depth first, little-endian. An
 * array is an int32 length and its elements. The axes are stored as one array of rows.
 */
final class PartModelCodec {
  /** Six int32 array lengths, two other 32-bit values and six float64 values. */
  private static final int FIXED_BYTES = 8 * Integer.BYTES + 6 * Double.BYTES;

  /** Three int32 array lengths, three word counts and four float64 values. */
  private static final int FIXED_STAGE_BYTES = 6 * Integer.BYTES + 4 * Double.BYTES;

  private PartModelCodec() {}

  static int getByteCount(PartModel model) {
    FeatureMap map = model.featureMap();
    BoxGrid grid = model.boxGrid();
    int elementCount =
        (1 + map.axisCount()) * map.centroid().length
            + 5 * grid.minima().length
            + grid.getAxisCount();
    return FIXED_BYTES
        + FIXED_STAGE_BYTES * model.codebook().stages().length
        + Float.BYTES * elementCount;
  }

  static void writeModel(PartModel model, ByteBuffer buffer) {
    buffer.putInt(model.rowCount()).putDouble(model.radius()).putDouble(model.residualVariance());
    FeatureMap map = model.featureMap();
    writeFloats(map.centroid(), buffer).putDouble(map.scale());
    writeFloats(map.copyAxes(), buffer).putFloat(map.meanResidual());
    Codebook codebook = model.codebook();
    buffer.putInt(codebook.stages().length);
    for (CodeStage stage : codebook.stages()) {
      writeStage(stage, buffer);
    }
    buffer.putDouble(codebook.normStep()).putDouble(codebook.maxDecodedNorm());
    BoxGrid grid = model.boxGrid();
    writeFloats(grid.minima(), buffer);
    writeFloats(grid.maxima(), buffer);
    writeInts(grid.features(), buffer).putDouble(grid.step());
  }

  private static void writeStage(CodeStage stage, ByteBuffer buffer) {
    CodeLayout layout = stage.layout();
    writeInts(layout.features(), buffer)
        .putInt(layout.wideWordCount())
        .putInt(layout.mediumWordCount())
        .putInt(layout.narrowWordCount());
    writeFloats(stage.steps(), buffer);
    writeInts(stage.zeroCodes(), buffer)
        .putDouble(stage.minSquaredNorm())
        .putDouble(stage.errorStep())
        .putDouble(stage.maxCodeNorm())
        .putDouble(stage.meanError());
  }

  /** Reads a model and leaves {@code buffer} at its end. */
  static PartModel readModel(int formatVersion, ByteBuffer buffer) {
    int rowCount = buffer.getInt();
    double radius = buffer.getDouble();
    double residualVariance = buffer.getDouble();
    FeatureMap map =
        FeatureMap.create(
            readFloats(buffer), buffer.getDouble(), readFloats(buffer), buffer.getFloat());
    Codebook codebook =
        formatVersion == 2 ? LegacyFormat.readVersion2Codebook(buffer) : readCodebook(buffer);
    float[] minima = readFloats(buffer);
    float[] maxima = readFloats(buffer);
    int[] boxFeatures =
        formatVersion == 2
            ? LegacyFormat.readVersion2BoxFeatures(codebook, buffer)
            : readInts(buffer);
    var grid = new BoxGrid(minima, maxima, boxFeatures, buffer.getDouble());
    return new PartModel(rowCount, radius, residualVariance, map, codebook, grid);
  }

  private static Codebook readCodebook(ByteBuffer buffer) {
    var stages = new CodeStage[Objects.checkIndex(buffer.getInt(), Codebook.MAX_STAGE_COUNT + 1)];
    for (int index = 0; index < stages.length; index++) {
      stages[index] =
          new CodeStage(
              readLayout(buffer),
              readFloats(buffer),
              readInts(buffer),
              buffer.getDouble(),
              buffer.getDouble(),
              buffer.getDouble(),
              buffer.getDouble());
    }
    return new Codebook(stages, buffer.getDouble(), buffer.getDouble());
  }

  static CodeLayout readLayout(ByteBuffer buffer) {
    return new CodeLayout(readInts(buffer), buffer.getInt(), buffer.getInt(), buffer.getInt());
  }

  private static ByteBuffer writeFloats(float[] values, ByteBuffer buffer) {
    buffer.putInt(values.length).asFloatBuffer().put(values);
    return buffer.position(buffer.position() + values.length * Float.BYTES);
  }

  private static ByteBuffer writeInts(int[] values, ByteBuffer buffer) {
    buffer.putInt(values.length).asIntBuffer().put(values);
    return buffer.position(buffer.position() + values.length * Integer.BYTES);
  }

  static float[] readFloats(ByteBuffer buffer) {
    ByteBuffer elements = sliceArray(buffer);
    float[] values = new float[elements.remaining() / Float.BYTES];
    elements.asFloatBuffer().get(values);
    return values;
  }

  static int[] readInts(ByteBuffer buffer) {
    ByteBuffer elements = sliceArray(buffer);
    int[] values = new int[elements.remaining() / Integer.BYTES];
    elements.asIntBuffer().get(values);
    return values;
  }

  /** Consumes an array of 32-bit elements. Slicing checks its length before any allocation. */
  private static ByteBuffer sliceArray(ByteBuffer buffer) {
    int byteCount = buffer.getInt() * Integer.BYTES;
    ByteBuffer elements = buffer.slice(buffer.position(), byteCount).order(buffer.order());
    buffer.position(buffer.position() + byteCount);
    return elements;
  }
}
