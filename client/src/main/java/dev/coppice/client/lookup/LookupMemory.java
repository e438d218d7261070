package dev.coppice.client.lookup;

/** Reserves the memory of one lookup's points as the replies of its shards arrive. */
final class LookupMemory {
  private static final int MAX_PREDICTED_BYTES = 16 << 20;

  private final LookupCaller caller;
  private final Runnable dropPoints;
  private boolean isRefused;

  /** {@code dropPoints} runs if the caller has no memory. The lookup then still awaits replies. */
  LookupMemory(LookupCaller caller, Runnable dropPoints) {
    this.caller = caller;
    this.dropPoints = dropPoints;
  }

  /** Returns whether further replies must be ignored. */
  boolean isRefused() {
    return isRefused;
  }

  /**
   * Also reserves what the rest of the lookup will probably need. Otherwise concurrent lookups
   * would each get a part of their memory, and none would finish.
   *
   * @param completedShare the share of the lookup that has given {@code byteCount}
   */
  void reserveBytes(long byteCount, double completedShare) {
    long predictedBytes = (long) Math.min(MAX_PREDICTED_BYTES, (double) byteCount / completedShare);
    try {
      caller.reserveMemory(Math.max(byteCount, predictedBytes));
    } catch (RuntimeException refusal) {
      isRefused = true;
      dropPoints.run();
      throw refusal;
    }
  }
}
