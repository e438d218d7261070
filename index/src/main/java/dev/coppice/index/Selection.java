package dev.coppice.index;

import dev.coppice.index.segment.DeletionBitmap;
import dev.coppice.index.segment.RowSource;
import dev.coppice.index.segment.RowView;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The rows of a store that match a predicate, for {@link PointStore#extract}. Results are cached
 * for the segments that the store had at {@link PointStore#select}; {@code extract} evaluates the
 * rows that were inserted or rewritten since.
 */
public final class Selection {
  /** One bit per matching row, valid for the rows that are live in {@code view}. */
  private record Mask(RowView view, long[] words) {}

  private final int dimension;
  private final RowPredicate predicate;
  private final Snapshot snapshot;
  private final Map<RowSource, Mask> masks = new ConcurrentHashMap<>();

  Selection(int dimension, RowPredicate predicate, Snapshot snapshot) {
    this.dimension = dimension;
    this.predicate = predicate;
    this.snapshot = snapshot;
  }

  /** Returns a selection of {@code newSnapshot} that keeps the results for unchanged rows. */
  Selection createSuccessor(Snapshot newSnapshot) {
    var successor = new Selection(dimension, predicate, newSnapshot);
    for (RowView view : newSnapshot.getViews()) {
      Mask mask = masks.get(view.source());
      if (mask != null) {
        successor.masks.put(view.source(), mask);
      }
    }
    return successor;
  }

  /** Returns whether {@link #precomputeRows} has evaluated rows of {@code source}. */
  boolean hasResults(RowSource source) {
    return masks.containsKey(source);
  }

  /** Returns {@code view} without the rows that match. */
  RowView excludeMatches(RowView view) {
    DeletionBitmap deletions = view.deletions().copy();
    long[] mask = computeMask(view);
    for (int word = 0; word < mask.length; word++) {
      deletions.addWord(word, mask[word]);
    }
    return new RowView(view.source(), view.rowCount(), deletions);
  }

  /**
   * Evaluates the predicate ahead of the extraction, on any thread, before {@link #release}.
   *
   * @throws CorruptSegmentException if a row fails its checksum
   */
  public void precomputeRows() {
    for (RowView view : snapshot.getViews()) {
      masks.put(view.source(), new Mask(view, computeMask(view)));
    }
  }

  /** Drops the references to segment files, once, on the owner thread. */
  public void release() {
    snapshot.release();
  }

  /** Returns one bit for each live row of {@code view} that matches. */
  long[] computeMask(RowView view) {
    Mask cached = masks.get(view.source());
    var verifier = new RowVerifier();
    float[] vector = new float[dimension];
    long[] words = new long[view.getWordCount()];
    for (int index = 0; index < words.length; index++) {
      long unknown = view.getLiveWord(index);
      if (cached != null && index < cached.words().length) {
        words[index] = cached.words()[index] & unknown;
        unknown &= ~cached.view().getLiveWord(index);
      }
      for (; unknown != 0; unknown &= unknown - 1) {
        int row = index * Long.SIZE + Long.numberOfTrailingZeros(unknown);
        verifier.copyVector(view.source(), row, vector, 0);
        words[index] |=
            predicate.test(vector, () -> RowVerifier.readPayload(view.source(), row))
                ? Long.lowestOneBit(unknown)
                : 0;
      }
    }
    return words;
  }
}
