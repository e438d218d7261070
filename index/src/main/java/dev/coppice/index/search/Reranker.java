package dev.coppice.index.search;

import static dev.coppice.index.search.Shortlist.BATCH_SIZE;

import dev.coppice.geometry.Distance;
import dev.coppice.geometry.NeighborPosition;
import dev.coppice.index.CorruptSegmentException;
import dev.coppice.index.RowMask;
import dev.coppice.index.RowVerifier;
import dev.coppice.index.kernel.ExactDistances;
import dev.coppice.index.kernel.FloatKernels;
import dev.coppice.index.segment.Part;
import dev.coppice.index.segment.RowSource;
import dev.coppice.index.segment.RowView;
import dev.coppice.index.segment.Segment;
import dev.coppice.index.segment.WriteBuffer;
import dev.coppice.payload.PayloadSelection;
import java.util.AbstractList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The last two stages of a scan: a float32 distance for each candidate, then the exact distance for
 * those that remain on the shortlist. Every entry of a collector comes from here.
 */
final class Reranker {
  private final float[] estimates = new float[BATCH_SIZE];
  private final long[] ids = new long[BATCH_SIZE];
  private final int[] liveRows = new int[BATCH_SIZE];
  private final ExactDistances exactDistances;
  private final float[] vector;

  private final RowVerifier verifier = new RowVerifier();
  private List<RowView> views = List.of();

  Reranker(int dimension) {
    exactDistances = new ExactDistances(dimension);
    vector = new float[dimension];
  }

  /** Sets the views to which view indexes refer. */
  void setViews(List<RowView> newViews) {
    views = newViews;
  }

  /**
   * Puts {@code rows[0..count)}, which are in the query's mask, on the shortlist if they qualify.
   */
  void rerankRows(QueryScan scan, RowSource source, int viewIndex, int[] rows, int count) {
    for (int from = 0; from < count; from += BATCH_SIZE) {
      int to = Math.min(count, from + BATCH_SIZE);
      if (source instanceof Segment segment) {
        if (!segment.getCheckedRows().readRows(scan.getQuery(), rows, from, to, estimates, ids)) {
          throw new CorruptSegmentException(segment.getFileId(), "a row fails its checksum");
        }
      } else {
        for (int index = from; index < to; index++) {
          estimates[index - from] =
              ((WriteBuffer) source).estimateSquaredDistance(scan.getQuery(), rows[index]);
          ids[index - from] = source.getId(rows[index]);
        }
      }
      addToShortlist(scan, viewIndex, rows, from, to);
    }
  }

  /** Does the same without changing {@code rows}. */
  void rerankList(QueryScan scan, RowSource source, int viewIndex, int[] rows) {
    for (int from = 0; from < rows.length; from += BATCH_SIZE) {
      int count = Math.min(BATCH_SIZE, rows.length - from);
      System.arraycopy(rows, from, liveRows, 0, count);
      rerankRows(scan, source, viewIndex, liveRows, count);
    }
  }

  /** Does the same for the selected rows {@code [from, to)} that are in the mask. */
  void rerankRange(QueryScan scan, RowSource source, int viewIndex, int from, int to) {
    RowMask mask = scan.getMask();
    for (int row = mask.findRow(from, to); row < to; ) {
      int count = 0;
      for (; row < to && count < BATCH_SIZE; row = mask.findRow(row + 1, to)) {
        liveRows[count++] = row;
      }
      rerankRows(scan, source, viewIndex, liveRows, count);
    }
  }

  /**
   * Offers the live rows of a part that {@link Part#isSortedTie}, until the collector excludes one.
   */
  void offerTiedRows(QueryScan scan, RowView view, int viewIndex, Part part) {
    float[] commonVector = part.model().featureMap().centroid();
    double squaredDistance = Distance.computeSquaredDistance(scan.getQuery(), commonVector);
    if (squaredDistance > scan.getSquaredRadius()
        || squaredDistance < scan.getAfter().squaredDistance()) {
      return;
    }
    int end = part.firstRow() + part.model().rowCount();
    RowMask mask = scan.getMask();
    for (int row = mask.findRow(part.firstRow(), end);
        row < end;
        row = mask.findRow(row + 1, end)) {
      verifier.copyVector(view.source(), row, vector, 0);
      long id = view.source().getId(row);
      if (!scan.getCollector().isCandidate(id, squaredDistance)) {
        return;
      }
      if (scan.getAfter().precedes(id, squaredDistance)) {
        scan.getCollector().offer(id, squaredDistance, toOrigin(viewIndex, row));
      }
    }
  }

  private void addToShortlist(QueryScan scan, int viewIndex, int[] rows, int from, int to) {
    int end =
        scan.getMask().isApproximate(viewIndex)
            ? dropFailingRows(scan, viewIndex, rows, from, to)
            : to;
    if (scan.getAfter().squaredDistance() >= 0) {
      end = dropPrecedingRows(scan, viewIndex, rows, from, end);
    }
    scan.getShortlist()
        .addRows(viewIndex, rows, from, end, estimates, ids, scan.getSquaredRadius());
    if (scan.getShortlist().isFull()) {
      offerShortlist(scan);
    }
  }

  /**
   * Removes the rows and estimates that fail the filter, and returns the new end. Few rows are
   * within the radius, and only those are tested.
   */
  private int dropFailingRows(QueryScan scan, int viewIndex, int[] rows, int from, int to) {
    float maxEstimate =
        FloatKernels.getMaxEstimate(scan.getSquaredRadius(), scan.getQuery().length);
    long candidates = 0;
    for (int index = 0; index < to - from; index++) {
      candidates |= estimates[index] > maxEstimate ? 0 : 1L << index;
    }
    int end = from;
    long matches = candidates == 0 ? 0 : scan.getMask().testRows(viewIndex, rows, from, candidates);
    for (; matches != 0; matches &= matches - 1) {
      int index = Long.numberOfTrailingZeros(matches);
      ids[end - from] = ids[index];
      estimates[end - from] = estimates[index];
      rows[end++] = rows[from + index];
    }
    return end;
  }

  /** Removes the rows and estimates that do not follow the cursor, and returns the new end. */
  private int dropPrecedingRows(QueryScan scan, int viewIndex, int[] rows, int from, int to) {
    NeighborPosition after = scan.getAfter();
    float[] query = scan.getQuery();
    RowSource source = views.get(viewIndex).source();
    float maxEstimate = FloatKernels.getMaxEstimate(after.squaredDistance(), query.length);
    int end = from;
    for (int index = from; index < to; index++) {
      float estimate = estimates[index - from];
      boolean follows = estimate > maxEstimate;
      if (!follows
          && FloatKernels.getUpperBound(estimate, query.length) >= after.squaredDistance()) {
        verifier.copyVector(source, rows[index], vector, 0);
        follows =
            after.precedes(
                source.getId(rows[index]), Distance.computeSquaredDistance(query, vector));
      }
      if (follows) {
        estimates[end - from] = estimate;
        ids[end - from] = ids[index - from];
        rows[end++] = rows[index];
      }
    }
    return end;
  }

  /** Returns the result of a complete scan. */
  Neighbors createNeighbors(QueryScan scan, @Nullable PayloadSelection selection) {
    Neighbors found = scan.getCollector().toNeighbors();
    if (selection == null) {
      return found;
    }
    long[] origins = Arrays.stream(found.ids()).map(scan.getCollector()::getOrigin).toArray();
    List<RowView> scannedViews = views;
    var payloads =
        new AbstractList<byte[]>() {
          @Override
          public byte[] get(int index) {
            RowSource source = scannedViews.get((int) (origins[index] >>> Integer.SIZE)).source();
            return selection.apply(RowVerifier.readPayload(source, (int) origins[index]));
          }

          @Override
          public int size() {
            return origins.length;
          }
        };
    return new Neighbors(found.ids(), found.squaredDistances(), found.squaredRadius(), payloads);
  }

  private static long toOrigin(int viewIndex, int row) {
    return (long) viewIndex << Integer.SIZE | row;
  }

  /** Moves the shortlist to the collector. This search has verified its rows. */
  void offerShortlist(QueryScan scan) {
    Shortlist shortlist = scan.getShortlist();
    shortlist.sort();
    for (int first = 0; first < shortlist.size(); first += ExactDistances.GROUP_SIZE) {
      offerGroup(scan, first, Math.min(shortlist.size() - first, ExactDistances.GROUP_SIZE));
    }
    shortlist.clear();
  }

  /** Offers {@code count} rows of the shortlist, from position {@code first} on. */
  private void offerGroup(QueryScan scan, int first, int count) {
    Shortlist shortlist = scan.getShortlist();
    float[] query = scan.getQuery();
    for (int index = 0; index < count; index++) {
      RowSource source = views.get(shortlist.getViewIndex(first + index)).source();
      int row = shortlist.getRow(first + index);
      if (source instanceof Segment segment) {
        exactDistances.setRow(index, query, segment.getCheckedRows(), row);
      } else {
        source.copyVector(row, vector, 0);
        exactDistances.setRow(index, query, vector);
      }
    }
    double[] squaredDistances = exactDistances.computeSquaredDistances();
    for (int index = 0; index < count; index++) {
      int position = first + index;
      scan.getCollector()
          .offer(
              shortlist.getId(position),
              squaredDistances[index],
              toOrigin(shortlist.getViewIndex(position), shortlist.getRow(position)));
    }
  }
}
