package dev.coppice.index.segment;

import dev.coppice.index.part.BoxGrid;
import dev.coppice.index.part.CodeLayout;
import dev.coppice.index.part.Codebook;
import dev.coppice.index.part.FeatureMap;
import dev.coppice.index.part.PartModel;
import java.nio.ByteBuffer;

/**
 * Stores a {@link PartModel} as its components in declaration order, depth first, little-endian. An
 * array is an int32 length and its elements.
 */
final class PartModelCodec {
  /** Seven int32 array lengths, six other 32-bit values and ten float64 values. */
  private static final int FIXED_BYTES = 13 * Integer.BYTES + 10 * Double.BYTES;

  private PartModelCodec() {}

  static int getByteCount(PartModel model) {
    FeatureMap map = model.featureMap();
    int featureCount = model.codebook().steps().length;
    return FIXED_BYTES
        + Float.BYTES * (map.centroid().length + map.axes().length + 5 * featureCount);
  }

  static void writeModel(PartModel model, ByteBuffer buffer) {
    buffer.putInt(model.rowCount()).putDouble(model.radius()).putDouble(model.residualVariance());
    FeatureMap map = model.featureMap();
    writeFloats(map.centroid(), buffer).putDouble(map.scale());
    writeFloats(map.axes(), buffer).putFloat(map.meanResidual());
    Codebook codebook = model.codebook();
    CodeLayout layout = codebook.layout();
    writeInts(layout.features(), buffer)
        .putInt(layout.wideWordCount())
        .putInt(layout.mediumWordCount())
        .putInt(layout.narrowWordCount());
    writeFloats(codebook.steps(), buffer);
    writeInts(codebook.zeroCodes(), buffer)
        .putDouble(codebook.minSquaredNorm())
        .putDouble(codebook.normStep())
        .putDouble(codebook.errorStep())
        .putDouble(codebook.maxDecodedNorm())
        .putDouble(codebook.maxCodeNorm())
        .putDouble(codebook.meanError());
    BoxGrid grid = model.boxGrid();
    writeFloats(grid.minima(), buffer);
    writeFloats(grid.maxima(), buffer).putInt(grid.axisCount()).putDouble(grid.step());
  }

  static PartModel readModel(ByteBuffer buffer) {
    return new PartModel(
        buffer.getInt(),
        buffer.getDouble(),
        buffer.getDouble(),
        new FeatureMap(
            readFloats(buffer), buffer.getDouble(), readFloats(buffer), buffer.getFloat()),
        new Codebook(
            new CodeLayout(readInts(buffer), buffer.getInt(), buffer.getInt(), buffer.getInt()),
            readFloats(buffer),
            readInts(buffer),
            buffer.getDouble(),
            buffer.getDouble(),
            buffer.getDouble(),
            buffer.getDouble(),
            buffer.getDouble(),
            buffer.getDouble()),
        new BoxGrid(readFloats(buffer), readFloats(buffer), buffer.getInt(), buffer.getDouble()));
  }

  private static ByteBuffer writeFloats(float[] values, ByteBuffer buffer) {
    buffer.putInt(values.length).asFloatBuffer().put(values);
    return buffer.position(buffer.position() + values.length * Float.BYTES);
  }

  private static ByteBuffer writeInts(int[] values, ByteBuffer buffer) {
    buffer.putInt(values.length).asIntBuffer().put(values);
    return buffer.position(buffer.position() + values.length * Integer.BYTES);
  }

  private static float[] readFloats(ByteBuffer buffer) {
    ByteBuffer elements = sliceArray(buffer);
    float[] values = new float[elements.remaining() / Float.BYTES];
    elements.asFloatBuffer().get(values);
    return values;
  }

  private static int[] readInts(ByteBuffer buffer) {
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
