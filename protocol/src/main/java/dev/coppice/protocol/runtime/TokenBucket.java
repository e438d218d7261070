package dev.coppice.protocol.runtime;

/** A token bucket that starts full. Its owner fills it by time or by events. */
public final class TokenBucket {
  private final double capacity;
  private double tokenCount;
  private long lastRefillNanos;

  public TokenBucket(double capacity) {
    this.capacity = capacity;
    tokenCount = capacity;
  }

  public void addTokens(double count) {
    tokenCount = Math.min(capacity, tokenCount + count);
  }

  /** Adds the tokens for the time since the previous call. */
  public void refill(double tokensPerSecond, long nowNanos) {
    addTokens(tokensPerSecond * (nowNanos - lastRefillNanos) / 1e9);
    lastRefillNanos = nowNanos;
  }

  public boolean tryAcquireToken() {
    if (tokenCount < 1) {
      return false;
    }
    tokenCount--;
    return true;
  }

  /** Takes {@code count} tokens even if that leaves a negative balance. */
  public void acquireTokens(double count) {
    tokenCount -= count;
  }

  public double getTokenCount() {
    return tokenCount;
  }
}
