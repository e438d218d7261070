package dev.coppice.bench.data;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/** Independent random generators addressed by index, so that any row can be generated alone. */
public record RandomStream(long seed) {
  /** Returns a stream that is independent of this one and of those with other names. */
  public RandomStream derive(String name) {
    return new RandomStream(mixSeed(~(long) name.hashCode()));
  }

  public RandomGenerator createGenerator(long index) {
    return new SplittableRandom(mixSeed(index));
  }

  private long mixSeed(long index) {
    return HashCommon.murmurHash3(HashCommon.murmurHash3(seed + 1) + index);
  }
}
