package dev.coppice.gateway;

import static java.util.Objects.requireNonNull;

import dev.coppice.gateway.message.HttpLimits;
import dev.coppice.gateway.message.MemoryReservation;
import dev.coppice.gateway.message.Request;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Admits gets and scrolls to the memory for their shards' replies. A lookup reserves the largest
 * possible reply, which most never receive. So a small request waits for the reservations of other
 * lookups instead of being refused. Admitted lookups never wait. Thread-safe.
 */
final class ReplyMemoryQueue {
  private static final int WAIT_TIMEOUT_SECONDS = 5;

  /** This fraction of {@link #totalBytes} stays free, for responses and for other requests. */
  private static final int HEADROOM_DIVISOR = 4;

  private final SequencedSet<Window> waitingWindows = new LinkedHashSet<>();

  /** The sum of the open windows. */
  private long totalBytes;

  /** {@code baseBytes} is the memory that the lookup holds apart from its points. */
  Window createWindow(Request request, long baseBytes) {
    return new Window(request, baseBytes);
  }

  /** The memory for the replies that one lookup has in flight. */
  final class Window {
    private final Request request;
    private final long baseBytes;
    private long byteCount;
    private long replyBytes;
    private @Nullable CompletableFuture<Boolean> admission;

    private Window(Request request, long baseBytes) {
      this.request = request;
      this.baseBytes = baseBytes;
    }

    /**
     * Reserves from 1 to {@code maxCount} replies of {@code newReplyBytes}, and returns how many.
     *
     * @throws MemoryReservation.ExhaustedException without memory; see {@link #getAdmission}
     */
    int reserveReplies(long newReplyBytes, int maxCount) {
      synchronized (ReplyMemoryQueue.this) {
        replyBytes = newReplyBytes;
        if (canWait() && (!waitingWindows.isEmpty() || !tryReserveReply())) {
          admission =
              new CompletableFuture<Boolean>()
                  .completeOnTimeout(false, WAIT_TIMEOUT_SECONDS, TimeUnit.SECONDS);
          waitingWindows.add(this);
          throw new MemoryReservation.ExhaustedException(baseBytes + replyBytes);
        }
        request.reserveMemory(baseBytes + replyBytes);
        int count = maxCount;
        while (count > 1 && !request.tryReserveSpareMemory(baseBytes + count * replyBytes)) {
          count /= 2;
        }
        setByteCount(count * replyBytes);
        return count;
      }
    }

    /**
     * Returns null unless a refusal has queued the lookup. The future then yields true once the
     * lookup can be repeated, or false after the timeout.
     */
    @Nullable CompletableFuture<Boolean> getAdmission() {
      synchronized (ReplyMemoryQueue.this) {
        return admission;
      }
    }

    /** Call it when the lookup has ended. Its request keeps {@code retainedBytes} reserved. */
    void close(long retainedBytes) {
      synchronized (ReplyMemoryQueue.this) {
        waitingWindows.remove(this);
        setByteCount(0);
        request.releaseExcessMemory(retainedBytes);
        while (!waitingWindows.isEmpty()
            && (waitingWindows.getFirst().tryReserveReply() || totalBytes == 0)) {
          Window next = waitingWindows.removeFirst();
          next.setByteCount(next.replyBytes);
          requireNonNull(next.admission).complete(true);
        }
      }
    }

    /** Large requests would fill the memory while they wait. Small replies use its reserve. */
    private boolean canWait() {
      return admission == null
          && totalBytes > byteCount
          && request.getReservedBytes() <= HttpLimits.SMALL_REQUEST_BYTES
          && baseBytes + replyBytes > HttpLimits.SMALL_REQUEST_BYTES;
    }

    private boolean tryReserveReply() {
      return request.tryReserveMemory(
          baseBytes + replyBytes, (totalBytes + replyBytes) / HEADROOM_DIVISOR);
    }

    private void setByteCount(long newByteCount) {
      totalBytes += newByteCount - byteCount;
      byteCount = newByteCount;
    }
  }
}
