package dev.coppice.server.lookup;

import dev.coppice.payload.PayloadSelection;
import dev.coppice.protocol.message.LookupMessage.PointRows;
import dev.coppice.protocol.message.Projection;
import it.unimi.dsi.fastutil.floats.FloatArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;

/** Collects the requested parts of the points of one reply, until it has about {@code maxBytes}. */
public final class PointRowsBuilder {
  private final Projection projection;
  private final int maxBytes;
  private final LongArrayList ids = new LongArrayList();
  private final FloatArrayList vectors = new FloatArrayList();
  private final List<byte[]> payloads = new ArrayList<>();
  private long byteCount;

  public PointRowsBuilder(Projection projection, int maxBytes) {
    this.projection = projection;
    this.maxBytes = Math.min(maxBytes, Projection.FULL_REPLY_BYTES);
  }

  public boolean isFull() {
    return byteCount >= maxBytes;
  }

  public void addPoint(long id, float[] vector, byte[] payload) {
    ids.add(id);
    byteCount += Long.BYTES;
    if (projection.withVector()) {
      vectors.addElements(vectors.size(), vector);
      byteCount += (long) Float.BYTES * vector.length;
    }
    PayloadSelection selection = projection.payloadSelection();
    if (selection != null) {
      payloads.add(selection.apply(payload));
      // A large payload takes time even if little of it is selected.
      byteCount += payload.length;
    }
  }

  public PointRows build() {
    return new PointRows(ids.toLongArray(), vectors.toFloatArray(), payloads);
  }
}
