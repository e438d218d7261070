package dev.coppice.client.lookup;

import dev.coppice.protocol.message.LookupMessage.PointRows;
import it.unimi.dsi.fastutil.floats.FloatArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One point of a reply. It does not refer to the reply, whose other points no budget would count.
 *
 * @param payload null if the request selects none
 */
record FoundPoint(long id, float[] vector, byte @Nullable [] payload) {
  /** What a point and its entry in a map take. */
  private static final int OVERHEAD_BYTES = 96;

  static FoundPoint copyRow(PointRows rows, int row) {
    int rowLength = rows.vectors().length / rows.ids().length;
    return new FoundPoint(
        rows.ids()[row],
        Arrays.copyOfRange(rows.vectors(), row * rowLength, (row + 1) * rowLength),
        rows.payloads().isEmpty() ? null : rows.payloads().get(row));
  }

  long getByteCount() {
    return OVERHEAD_BYTES
        + (long) Float.BYTES * vector.length
        + (payload == null ? 0 : payload.length);
  }

  static PointRows joinPoints(Collection<FoundPoint> points) {
    var ids = new LongArrayList(points.size());
    var vectors = new FloatArrayList(points.stream().mapToInt(point -> point.vector.length).sum());
    List<byte[]> payloads = new ArrayList<>();
    for (FoundPoint point : points) {
      ids.add(point.id);
      vectors.addElements(vectors.size(), point.vector);
      if (point.payload != null) {
        payloads.add(point.payload);
      }
    }
    return new PointRows(ids.toLongArray(), vectors.toFloatArray(), payloads);
  }
}
