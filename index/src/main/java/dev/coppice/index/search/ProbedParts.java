package dev.coppice.index.search;

import dev.coppice.index.part.scoring.ScoreBound;
import dev.coppice.index.segment.Part;
import it.unimi.dsi.fastutil.longs.LongArrays;
import it.unimi.dsi.fastutil.shorts.ShortArrays;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The parts of which one query has scanned only the nearest blocks. Where several parts overlap at
 * the query, each holds a few of its neighbors, so only all of them together give a good radius.
 */
final class ProbedParts {
  /** A probe scans about this many rows for each neighbor. */
  private static final int ROWS_PER_NEIGHBOR = 8;

  /** It scans at least one in this many rows, since in a large part a poor radius costs more. */
  private static final int ROWS_PER_PROBED_ROW = 64;

  /** The scanned blocks of one part. */
  static final class Probe {
    /** The bound on the scores of the part's boxes. */
    final ScoreBound boxBound = new ScoreBound();

    /** Every block whose box scores at most this has been scanned. */
    int maxBoxScore;

    /** For {@link PartScanner}: the score of each box, which excludes the scanned blocks. */
    short[] boxScores = ShortArrays.EMPTY_ARRAY;

    /** For {@link LookupScanner}, whose scores follow the radius: a bit for each scanned block. */
    long[] scannedBlocks = LongArrays.EMPTY_ARRAY;

    private int viewIndex;
    private int firstRow;

    /** Returns whether no other block can have a row within the radius. */
    boolean coversRadius(double squaredRadius) {
      return boxBound.getThreshold(squaredRadius) <= maxBoxScore;
    }
  }

  private Probe[] probes = new Probe[0];
  private int probeCount;

  /** Returns the number of blocks of {@code blockSize} rows that a probe should scan. */
  static int getBlockLimit(QueryScan scan, Part part, int blockSize) {
    long rowCount =
        Math.max((long) ROWS_PER_NEIGHBOR * scan.getRank(), part.rowCount() / ROWS_PER_PROBED_ROW);
    return Math.ceilDiv((int) Math.min(rowCount, part.rowCount()), blockSize);
  }

  void clear() {
    probeCount = 0;
  }

  /** Returns a new probe, whose other fields the scanner must set. */
  Probe addProbe(int viewIndex, Part part) {
    if (probeCount == probes.length) {
      probes = Arrays.copyOf(probes, probeCount + 1);
      probes[probeCount] = new Probe();
    }
    Probe probe = probes[probeCount++];
    probe.viewIndex = viewIndex;
    probe.firstRow = part.firstRow();
    return probe;
  }

  @Nullable Probe findProbe(int viewIndex, Part part) {
    for (int index = 0; index < probeCount; index++) {
      if (probes[index].viewIndex == viewIndex && probes[index].firstRow == part.firstRow()) {
        return probes[index];
      }
    }
    return null;
  }
}
