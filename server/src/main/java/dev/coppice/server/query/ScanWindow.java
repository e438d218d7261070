package dev.coppice.server.query;

import it.unimi.dsi.fastutil.doubles.DoubleArrayFIFOQueue;
import it.unimi.dsi.fastutil.longs.LongArrayFIFOQueue;
import java.util.function.LongConsumer;

/**
 * The cells of one wave, nearest first. A bounded number are in flight, so a query of many cells
 * occupies the event loop in short pieces, and skips the cells that its shrinking ball has left.
 */
final class ScanWindow {
  private final LongArrayFIFOQueue labels = new LongArrayFIFOQueue();
  private final DoubleArrayFIFOQueue lowerBounds = new DoubleArrayFIFOQueue();

  void add(long label, double lowerBound) {
    labels.enqueue(label);
    lowerBounds.enqueue(lowerBound);
  }

  /** Passes up to {@code freeCount} cells that the ball still meets to {@code startScan}. */
  void startScans(int freeCount, double squaredRadius, LongConsumer startScan) {
    double radius = Math.nextUp(Math.sqrt(squaredRadius));
    for (int count = 0; count < freeCount && !labels.isEmpty(); ) {
      long label = labels.dequeueLong();
      if (lowerBounds.dequeueDouble() <= radius) {
        count++;
        startScan.accept(label);
      }
    }
  }
}
