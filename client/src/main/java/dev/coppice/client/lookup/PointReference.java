package dev.coppice.client.lookup;

import dev.coppice.payload.Payloads;
import dev.coppice.protocol.message.LookupMessage.PointRows;
import it.unimi.dsi.fastutil.floats.FloatArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;

/** One point of a reply. */
record PointReference(PointRows rows, int row) {
  /** What a reference and its entry in a map take. */
  private static final int OVERHEAD_BYTES = 96;

  long getId() {
    return rows.ids()[row];
  }

  long getByteCount() {
    return OVERHEAD_BYTES
        + (long) Float.BYTES * getRowLength()
        + (rows.payloads().isEmpty() ? Payloads.NONE : rows.payloads().get(row)).length;
  }

  private int getRowLength() {
    return rows.vectors().length / rows.ids().length;
  }

  /** Returns the points, whose replies all have one projection, in their order. */
  static PointRows copyPoints(Collection<PointReference> points) {
    var ids = new LongArrayList(points.size());
    var vectors = new FloatArrayList(points.stream().mapToInt(PointReference::getRowLength).sum());
    List<byte[]> payloads = new ArrayList<>();
    for (PointReference point : points) {
      ids.add(point.getId());
      int rowLength = point.getRowLength();
      vectors.addElements(vectors.size(), point.rows.vectors(), point.row * rowLength, rowLength);
      if (!point.rows.payloads().isEmpty()) {
        payloads.add(point.rows.payloads().get(point.row));
      }
    }
    return new PointRows(ids.toLongArray(), vectors.toFloatArray(), payloads);
  }
}
