package dev.coppice.index;

import java.util.function.Predicate;

/** The rows of a store whose vectors match a predicate. */
public final class Selection {
  final Predicate<float[]> predicate;

  Selection(Predicate<float[]> predicate) {
    this.predicate = predicate;
  }

  /** Evaluates the predicate ahead of {@link PointStore#extract}, on any thread. */
  public void precompute() {}

  /** Drops the references to segment files, on the owner thread. */
  public void release() {}
}
