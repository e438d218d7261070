package dev.coppice.server.health;

import java.util.concurrent.atomic.LongAdder;
import java.util.function.BooleanSupplier;

/** The inputs to a node's health that come from the rest of its process. Thread-safe. */
public final class ProcessHealth {
  final LongAdder httpFailureCount = new LongAdder();
  volatile long certificateExpiryMillis;

  volatile BooleanSupplier hasDivergedData = () -> false;

  /** See {@link dev.coppice.protocol.status.NodeHealth#hasDivergedData}. */
  public void setDivergedDataCheck(BooleanSupplier check) {
    hasDivergedData = check;
  }

  public void recordHttpFailure() {
    httpFailureCount.increment();
  }

  public void setCertificateExpiry(long expiryMillis) {
    certificateExpiryMillis = expiryMillis;
  }
}
