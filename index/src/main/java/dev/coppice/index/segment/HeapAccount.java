package dev.coppice.index.segment;

import java.util.concurrent.atomic.AtomicLong;

/** The memory budget to which segments charge what they keep on the heap. Thread-safe. */
public interface HeapAccount {
  long getFreeBytes();

  /** Charges {@code byteCount} bytes if they are free. */
  boolean tryAcquire(long byteCount);

  /** Charges {@code byteCount} bytes in any case, or releases them if it is negative. */
  void addBytes(long byteCount);

  /** Returns an account for a process that has no budget. */
  static HeapAccount createLimited(long maxBytes) {
    var freeBytes = new AtomicLong(maxBytes);
    return new HeapAccount() {
      @Override
      public long getFreeBytes() {
        return freeBytes.get();
      }

      @Override
      public boolean tryAcquire(long byteCount) {
        return freeBytes.getAndUpdate(free -> free >= byteCount ? free - byteCount : free)
            >= byteCount;
      }

      @Override
      public void addBytes(long byteCount) {
        freeBytes.addAndGet(-byteCount);
      }
    };
  }
}
