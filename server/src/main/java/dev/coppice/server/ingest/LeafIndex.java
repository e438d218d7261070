package dev.coppice.server.ingest;

import dev.coppice.index.CorruptSegmentException;
import dev.coppice.index.RowCursor;
import dev.coppice.index.Snapshot;
import dev.coppice.index.StoreOptions;
import dev.coppice.protocol.message.Projection;
import dev.coppice.protocol.runtime.Workers;
import dev.coppice.server.idshard.IdShard;
import dev.coppice.server.idshard.ShardRepair;
import dev.coppice.server.lookup.PointRowsBuilder;
import dev.coppice.server.message.FillMessage.FillPage;
import dev.coppice.server.message.FillMessage.FillPull;
import dev.coppice.server.message.FillMessage.FillRegion;
import dev.coppice.server.message.Watermark;
import dev.coppice.server.runtime.NodeContext;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The rows of an ID shard by leaf. Workers route them slice by slice. */
final class LeafIndex {
  /** A routing task takes about a second, so that it holds up no segment build for long. */
  private static final int SLICES_PER_SEGMENT = 4;

  private final long indexId;
  private final TreeSnapshot tree;
  private final Snapshot rows;
  private final Watermark watermark;
  private final int sliceRowCount;
  private final RoutedSlice[] slices;
  private int startedSliceCount;
  private int routedSliceCount;

  /** The tasks that read {@link #rows}, plus one until {@link #close}. */
  private int referenceCount = 1;

  LeafIndex(long indexId, TreeSnapshot tree, IdShard shard, StoreOptions options) {
    sliceRowCount = Math.ceilDiv(options.maxSegmentRowCount(), SLICES_PER_SEGMENT);
    this.indexId = indexId;
    this.tree = tree;
    rows = shard.getRows().acquireSharedSnapshot();
    watermark = ShardRepair.createWatermark(shard);
    slices = new RoutedSlice[(int) Math.ceilDiv(rows.getEndPosition(), sliceRowCount)];
  }

  TreeSnapshot getTree() {
    return tree;
  }

  boolean isComplete() {
    return routedSliceCount == slices.length;
  }

  boolean hasUnstartedSlice() {
    return startedSliceCount < slices.length;
  }

  /**
   * Routes the next slice on a worker. {@code onDone} receives the damage that it has met, if any.
   */
  void routeNextSlice(Workers workers, Consumer<@Nullable CorruptSegmentException> onDone) {
    int sliceIndex = startedSliceCount++;
    long firstPosition = (long) sliceIndex * sliceRowCount;
    long endPosition = Math.min(rows.getEndPosition(), firstPosition + sliceRowCount);
    submitTask(
        workers,
        Workers.Lane.BACKGROUND,
        () -> tree.routeRows(rows, firstPosition, endPosition),
        slice -> {
          slices[sliceIndex] = slice;
          routedSliceCount++;
          onDone.accept(null);
        },
        corruption -> onDone.accept(corruption));
  }

  /** Reads the next page of a region that the tree includes. The index must be complete. */
  void readPage(
      NodeContext context,
      FillPull pull,
      Consumer<FillPage> onPage,
      Consumer<CorruptSegmentException> onDamage) {
    long firstPosition = pull.indexId() == indexId ? pull.position() : 0;
    int maxBytes = context.tuning().chunkBytes();
    submitTask(
        context.workers(),
        Workers.Lane.PREFETCH,
        () -> createPage(pull.region(), firstPosition, maxBytes),
        onPage,
        onDamage);
  }

  /** Releases the rows once no task reads them. Call it once. */
  void close() {
    releaseReference();
  }

  private FillPage createPage(FillRegion region, long firstPosition, int maxBytes) {
    int[] leafIndexes = Arrays.stream(region.leafIds()).mapToInt(tree::getLeafIndex).toArray();
    var page = new PointRowsBuilder(Projection.ALL, maxBytes);
    var versions = new LongArrayList();
    float[] vector = new float[rows.getDimension()];
    RowCursor cursor = rows.openCursor();
    for (int slice = (int) (firstPosition / sliceRowCount); slice < slices.length; slice++) {
      for (long position : slices[slice].findPositions(leafIndexes)) {
        if (page.isFull()) {
          return new FillPage(page.build(), versions.toLongArray(), indexId, position, null);
        }
        if (position >= firstPosition && cursor.seek(position)) {
          cursor.copyVector(vector, 0);
          page.addPoint(cursor.getId(), vector, cursor.getPayload());
          versions.add(cursor.getVersion());
        }
      }
    }
    return new FillPage(page.build(), versions.toLongArray(), indexId, 0, watermark);
  }

  private <T> void submitTask(
      Workers workers,
      Workers.Lane lane,
      Supplier<T> work,
      Consumer<T> onResult,
      Consumer<CorruptSegmentException> onDamage) {
    referenceCount++;
    workers.<Runnable>submit(
        lane,
        () -> {
          try {
            T result = work.get();
            return () -> onResult.accept(result);
          } catch (CorruptSegmentException corruption) {
            return () -> onDamage.accept(corruption);
          }
        },
        next -> {
          releaseReference();
          next.run();
        });
  }

  private void releaseReference() {
    if (--referenceCount == 0) {
      rows.release();
    }
  }
}
