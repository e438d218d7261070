package dev.coppice.index.search;

import dev.coppice.geometry.CenterCodes;
import dev.coppice.index.kernel.ByteCodes;
import dev.coppice.index.kernel.FloatKernels;
import dev.coppice.index.part.scoring.PartQuery;
import dev.coppice.index.segment.Part;
import dev.coppice.index.segment.RowView;
import dev.coppice.index.segment.Segment;
import dev.coppice.index.segment.WriteBuffer;
import java.util.List;

/** Tries to prove that a ball holds no row, with only those filters whose data is on the heap. */
final class BallExcluder {
  /** The most work of one attempt, in rows of byte codes. At 64 dimensions it takes 10 to 60 us. */
  private static final int MAX_COST = 8192;

  /** Longer vectors get a proportionally lower limit. */
  private static final int MAX_COST_DIMENSION = 256;

  /** The cost of visiting a part, which includes a projection on its axes. */
  private static final int PART_COST = 512;

  /** The cost of ranking a part. */
  private static final int CENTROID_COST = 4;

  private final PartQueue parts = new PartQueue();
  private final CenterCodes.Scratch centerScratch = new CenterCodes.Scratch();
  private final PartQuery partQuery;
  private final ByteCodes.Scratch scratch;
  private long remainingCost;

  BallExcluder(int dimension, ByteCodes.Scratch scratch) {
    partQuery = new PartQuery(dimension);
    this.scratch = scratch;
  }

  /** Returns true only if no live row of {@code views} is within the closed ball. */
  boolean isBallEmpty(List<RowView> views, float[] query, double squaredRadius) {
    remainingCost =
        (long) MAX_COST * MAX_COST_DIMENSION / Math.max(MAX_COST_DIMENSION, query.length);
    for (int index = 0; index < views.size(); index++) {
      RowView view = views.get(index);
      int partCount = view.source().getPartCount();
      if (partCount == 0 && view.source() instanceof Segment) {
        return false;
      }
      remainingCost -= partCount == 0 ? view.rowCount() : (long) CENTROID_COST * partCount;
    }
    if (remainingCost < 0 || !arePartsExcluded(views, query, squaredRadius)) {
      return false;
    }
    for (int index = 0; index < views.size(); index++) {
      RowView view = views.get(index);
      if (view.source() instanceof WriteBuffer buffer
          && !isBufferExcluded(view, buffer, query, squaredRadius)) {
        return false;
      }
    }
    return true;
  }

  private boolean arePartsExcluded(List<RowView> views, float[] query, double squaredRadius) {
    parts.addParts(views, query, _ -> true, centerScratch);
    // An attempt that will probably exceed the limit would only repeat the work of the search.
    if ((long) parts.listParts(squaredRadius) * PART_COST > remainingCost) {
      return false;
    }
    parts.sortListedParts(views);
    for (int number; (number = parts.findNextPart(squaredRadius)) != PartQueue.NO_PART; ) {
      parts.takePart(number, squaredRadius);
      int viewIndex = parts.findViewIndex(number);
      RowView view = views.get(viewIndex);
      Part part = ((Segment) view.source()).getPart(number - parts.getFirstPart(viewIndex));
      ByteCodes codes = part.byteCodes();
      remainingCost -= codes == null ? PART_COST : PART_COST / 4 + part.rowCount();
      if (remainingCost < 0) {
        return false;
      }
      if (codes == null) {
        partQuery.project(part.model(), query);
        if (!partQuery.isPartExcluded(part.model(), squaredRadius)) {
          return false;
        }
      } else if (!areRowsExcluded(view, part.firstRow(), codes, query, squaredRadius)) {
        return false;
      }
    }
    return true;
  }

  private boolean isBufferExcluded(
      RowView view, WriteBuffer buffer, float[] query, double squaredRadius) {
    int row = 0;
    while (view.rowCount() - row >= ByteCodes.BLOCK_SIZE) {
      ByteCodes codes = buffer.getCodes(row, view.rowCount());
      if (!areRowsExcluded(view, row, codes, query, squaredRadius)) {
        return false;
      }
      row += codes.getRowCount();
    }
    float maxEstimate = FloatKernels.getMaxEstimate(squaredRadius, query.length);
    for (; row < view.rowCount(); row++) {
      if (buffer.estimateSquaredDistance(query, row) <= maxEstimate
          && !view.deletions().contains(row)) {
        return false;
      }
    }
    return true;
  }

  private boolean areRowsExcluded(
      RowView view, int firstRow, ByteCodes codes, float[] query, double squaredRadius) {
    int count = codes.findCandidates(query, squaredRadius, scratch);
    for (int index = 0; index < count; index++) {
      if (!view.deletions().contains(firstRow + (int) scratch.getCandidates()[index])) {
        return false;
      }
    }
    return true;
  }
}
