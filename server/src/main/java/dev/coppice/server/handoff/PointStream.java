package dev.coppice.server.handoff;

import dev.coppice.index.PointStore;
import dev.coppice.index.RowCursor;
import dev.coppice.index.Snapshot;
import dev.coppice.server.message.PointChanges;
import dev.coppice.server.runtime.NodeContext;
import dev.coppice.server.runtime.Workers;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** Reads the moving points of a snapshot as chunks, off the owner thread. */
final class PointStream {
  private final NodeContext context;
  private final Snapshot snapshot;
  private final RowCursor cursor;
  private final Predicate<float[]> isMoving;
  private boolean isReading;
  private boolean isClosed;

  PointStream(NodeContext context, PointStore store, Predicate<float[]> isMoving) {
    this.context = context;
    this.isMoving = isMoving;
    snapshot = store.acquireSnapshot();
    cursor = snapshot.openCursor();
  }

  /** Passes the next chunk to {@code onChunk}; it is empty at the end. One read runs at a time. */
  void readChunk(int maxCount, Consumer<PointChanges> onChunk) {
    isReading = true;
    int dimension = context.getSettings().dimension();
    context
        .workers()
        .submit(
            Workers.Lane.COPY,
            () -> {
              PointChanges chunk = PointChanges.createMutable();
              float[] vector = new float[dimension];
              while (chunk.getCount() < maxCount && cursor.next()) {
                cursor.copyVector(vector, 0);
                if (isMoving.test(vector)) {
                  // The recipient stages whatever it gets, so it does not read the leaf id.
                  chunk
                      .insertions()
                      .add(
                          new PointChanges.Insertion(
                              cursor.getId(), cursor.getVersion(), 0, vector.clone()));
                }
              }
              return chunk;
            },
            chunk -> {
              isReading = false;
              if (isClosed) {
                snapshot.release();
              } else {
                onChunk.accept(chunk);
              }
            });
  }

  void close() {
    if (!isClosed && !isReading) {
      snapshot.release();
    }
    isClosed = true;
  }
}
