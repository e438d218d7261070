package dev.coppice.server.health;

import java.util.concurrent.atomic.LongAdder;

/** The inputs to a node's health that come from the rest of its process. Thread-safe. */
public final class ProcessHealth {
  final LongAdder httpFailureCount = new LongAdder();
  volatile long certificateExpiryMillis;

  public void recordHttpFailure() {
    httpFailureCount.increment();
  }

  public void setCertificateExpiry(long expiryMillis) {
    certificateExpiryMillis = expiryMillis;
  }
}
