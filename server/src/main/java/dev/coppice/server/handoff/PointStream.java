package dev.coppice.server.handoff;

import dev.coppice.index.PointStore;
import dev.coppice.index.RowCursor;
import dev.coppice.index.RowPredicate;
import dev.coppice.index.Snapshot;
import dev.coppice.server.message.PointChanges;
import dev.coppice.server.runtime.NodeContext;
import dev.coppice.server.runtime.SnapshotReads;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.stream.Stream;

/** Reads the moving points of a snapshot as chunks, off the owner thread. */
final class PointStream {
  private final NodeContext context;
  private final int dimension;
  private final Snapshot snapshot;
  private final RowCursor cursor;
  private final RowPredicate isMoving;
  private final LongConsumer onCorruptFile;
  private boolean isReading;
  private boolean isClosed;

  PointStream(
      NodeContext context, PointStore store, RowPredicate isMoving, LongConsumer onCorruptFile) {
    this.onCorruptFile = onCorruptFile;
    this.context = context;
    this.isMoving = isMoving;
    dimension = store.getDimension();
    snapshot = store.acquireSnapshot();
    cursor = snapshot.openCursor();
  }

  /**
   * Passes up to {@code maxChunkCount} chunks to {@code onChunks}, and none at the end. One read
   * runs at a time. A damaged row is reported to {@code onCorruptFile} instead.
   */
  void readChunks(
      int maxChunkCount,
      int maxRowCount,
      int maxPayloadBytes,
      Consumer<List<PointChanges>> onChunks) {
    isReading = true;
    SnapshotReads.submitRead(
        context.workers(),
        () ->
            Stream.generate(() -> readRows(maxRowCount, maxPayloadBytes))
                .limit(maxChunkCount)
                .takeWhile(chunk -> chunk.getCount() > 0)
                .toList(),
        chunks -> endRead(() -> onChunks.accept(chunks)),
        corruption -> endRead(() -> onCorruptFile.accept(corruption.getFileId())));
  }

  private void endRead(Runnable continuation) {
    isReading = false;
    if (isClosed) {
      snapshot.release();
    } else {
      continuation.run();
    }
  }

  private PointChanges readRows(int maxCount, int maxPayloadBytes) {
    PointChanges chunk = PointChanges.createMutable();
    float[] vector = new float[dimension];
    long payloadBytes = 0;
    while (chunk.getCount() < maxCount && payloadBytes < maxPayloadBytes && cursor.next()) {
      cursor.copyVector(vector, 0);
      if (isMoving.test(vector, cursor::getPayload)) {
        byte[] payload = cursor.getPayload();
        payloadBytes += payload.length;
        // The recipient stages whatever it gets, so it does not read the leaf id.
        chunk
            .insertions()
            .add(
                new PointChanges.Insertion(
                    cursor.getId(), cursor.getVersion(), 0, vector.clone(), payload));
      }
    }
    return chunk;
  }

  void close() {
    if (!isClosed && !isReading) {
      snapshot.release();
    }
    isClosed = true;
  }
}
