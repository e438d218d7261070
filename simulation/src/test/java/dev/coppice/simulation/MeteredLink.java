package dev.coppice.simulation;

import java.util.ArrayDeque;
import java.util.Queue;

/** The outgoing link of a host. Its connections share the bandwidth in round-robin order. */
final class MeteredLink {
  /** What one connection may send before the next one's turn. */
  private static final long QUANTUM_BYTES = 16 << 10;

  private static final class Transfer {
    final Runnable onSent;
    long remainingBytes;

    Transfer(long byteCount, Runnable onSent) {
      this.remainingBytes = byteCount;
      this.onSent = onSent;
    }
  }

  private final EventQueue events;
  private final long bytesPerSecond;
  private final Queue<Flow> waitingFlows = new ArrayDeque<>();
  private long busyUntilNanos;
  private long sentBytes;

  MeteredLink(EventQueue events, long bytesPerSecond) {
    this.events = events;
    this.bytesPerSecond = bytesPerSecond;
  }

  long getSentBytes() {
    return sentBytes;
  }

  /** Returns the time from now until the link has sent the bytes that it has taken. */
  long getBusyNanos() {
    return Math.max(0, busyUntilNanos - events.getNowNanos());
  }

  private long getTransferNanos(long byteCount) {
    return byteCount * 1_000_000_000 / bytesPerSecond;
  }

  private void occupyLink(long byteCount) {
    sentBytes += byteCount;
    busyUntilNanos = events.getNowNanos() + getBusyNanos() + getTransferNanos(byteCount);
  }

  private void sendQuantum() {
    Flow flow = waitingFlows.remove();
    for (long budgetBytes = QUANTUM_BYTES; budgetBytes > 0 && !flow.transfers.isEmpty(); ) {
      Transfer transfer = flow.transfers.element();
      long byteCount = Math.min(budgetBytes, transfer.remainingBytes);
      occupyLink(byteCount);
      budgetBytes -= byteCount;
      flow.unsentBytes -= byteCount;
      transfer.remainingBytes -= byteCount;
      if (transfer.remainingBytes == 0) {
        flow.transfers.remove().onSent.run();
      }
    }
    if (!flow.transfers.isEmpty()) {
      waitingFlows.add(flow);
    }
    if (!waitingFlows.isEmpty()) {
      events.schedule(getBusyNanos(), this::sendQuantum);
    }
  }

  /** The bytes of one connection, in order. */
  final class Flow {
    private final Queue<Transfer> transfers = new ArrayDeque<>(0);
    private long unsentBytes;

    long getUnsentBytes() {
      return unsentBytes;
    }

    /** Runs {@code onSent} when the last byte is {@link #getBusyNanos} from leaving the host. */
    void send(long byteCount, Runnable onSent) {
      // A short queue needs no event.
      if (waitingFlows.isEmpty()
          && getBusyNanos() + getTransferNanos(byteCount) < getTransferNanos(QUANTUM_BYTES)) {
        occupyLink(byteCount);
        onSent.run();
        return;
      }
      unsentBytes += byteCount;
      transfers.add(new Transfer(byteCount, onSent));
      if (transfers.size() == 1 && waitingFlows.add(this) && waitingFlows.size() == 1) {
        events.schedule(getBusyNanos(), MeteredLink.this::sendQuantum);
      }
    }
  }
}
