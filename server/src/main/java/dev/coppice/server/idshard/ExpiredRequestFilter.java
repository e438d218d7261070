package dev.coppice.server.idshard;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.List;

/**
 * A scalable Bloom filter of the last request of each expired session. It never drops a request.
 * Each stage is four times as large as the one before, and the last that fits takes all further
 * requests, at a growing rate of false positives.
 */
final class ExpiredRequestFilter {
  /** The stored form. {@code lastStageRequestCount} requests are in the last of {@code stages}. */
  record Image(List<long[]> stages, long lastStageRequestCount) {}

  /** With {@link #HASH_COUNT}, a full stage has one false positive in a million. */
  private static final int BITS_PER_REQUEST = 32;

  private static final int HASH_COUNT = 12;
  private static final int FIRST_STAGE_BYTES = 4 << 10;
  private static final int MAX_STAGE_BYTES = 1 << 20;
  private static final int GROWTH_FACTOR = 4;

  private final List<long[]> stages = new ArrayList<>();
  private final long maxStageBytes;
  private long lastStageRequestCount;

  ExpiredRequestFilter(long maxStageBytes) {
    this.maxStageBytes = Math.min(maxStageBytes, MAX_STAGE_BYTES);
  }

  void load(Image image) {
    image.stages().forEach(stage -> stages.add(stage.clone()));
    lastStageRequestCount = image.lastStageRequestCount();
  }

  Image save() {
    return new Image(stages.stream().map(long[]::clone).toList(), lastStageRequestCount);
  }

  void addRequest(long clientHash, long sequence) {
    if (stages.isEmpty()) {
      addStage(FIRST_STAGE_BYTES);
    }
    int stageBytes = stages.getLast().length * Long.BYTES;
    if (lastStageRequestCount * BITS_PER_REQUEST >= (long) stageBytes * Byte.SIZE
        && (long) stageBytes * GROWTH_FACTOR <= maxStageBytes) {
      addStage(stageBytes * GROWTH_FACTOR);
    }
    long[] stage = stages.getLast();
    for (int hashIndex = 0; hashIndex < HASH_COUNT; hashIndex++) {
      int bit = findBit(stage, clientHash, sequence, hashIndex);
      stage[bit / Long.SIZE] |= 1L << bit;
    }
    lastStageRequestCount++;
  }

  boolean mayContain(long clientHash, long sequence) {
    return stages.stream().anyMatch(stage -> hasAllBits(stage, clientHash, sequence));
  }

  private void addStage(int byteCount) {
    stages.add(new long[byteCount / Long.BYTES]);
    lastStageRequestCount = 0;
  }

  private static boolean hasAllBits(long[] stage, long clientHash, long sequence) {
    for (int hashIndex = 0; hashIndex < HASH_COUNT; hashIndex++) {
      int bit = findBit(stage, clientHash, sequence, hashIndex);
      if ((stage[bit / Long.SIZE] & 1L << bit) == 0) {
        return false;
      }
    }
    return true;
  }

  /** Snapshots depend on this function. */
  private static int findBit(long[] stage, long clientHash, long sequence, int hashIndex) {
    long hash = HashCommon.murmurHash3(HashCommon.murmurHash3(clientHash + sequence) + hashIndex);
    return Math.floorMod(hash, stage.length * Long.SIZE);
  }
}
