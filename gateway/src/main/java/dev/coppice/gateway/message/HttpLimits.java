package dev.coppice.gateway.message;

import dev.coppice.protocol.net.DescriptorBudget;
import java.time.Duration;

/**
 * The bounds on what HTTP clients can make a node hold.
 *
 * @param memoryBudgetBytes the bound on all {@link MemoryReservation}s together
 * @param maxBodyBytes the largest request body
 * @param maxConnectionCount see {@link ConnectionTable}
 * @param progressTimeout the time for the headers, and then for each {@link #PROGRESS_BYTES} of
 *     body
 * @param transferTimeout the time for a whole body, for a whole response, and between requests
 */
public record HttpLimits(
    long memoryBudgetBytes,
    int maxBodyBytes,
    int maxConnectionCount,
    Duration progressTimeout,
    Duration transferTimeout,
    DescriptorBudget descriptors) {
  public static final int PROGRESS_BYTES = 64 << 10;

  /** A request up to this size is parsed on the I/O thread and may use the budget's reserve. */
  public static final int SMALL_REQUEST_BYTES = 64 << 10;

  static final int MAX_SEARCHES_PER_BATCH = 10_000;
  public static final int MAX_NEIGHBORS_PER_BATCH = 1_000_000;

  private static final int RESERVE_DIVISOR = 8;

  /** Returns the memory that only small requests may use, so that uploads cannot fail searches. */
  long getSmallRequestReserveBytes() {
    return memoryBudgetBytes / RESERVE_DIVISOR;
  }

  /** Returns the defaults. 256 MiB holds 10,000 points of 1,024 dimensions with 17 digits each. */
  public static HttpLimits createDefault() {
    long budgetBytes = Math.min(512 << 20, Runtime.getRuntime().maxMemory() / 2);
    return new HttpLimits(
        budgetBytes,
        (int) Math.min(256 << 20, budgetBytes - budgetBytes / RESERVE_DIVISOR),
        4096,
        Duration.ofSeconds(5),
        Duration.ofSeconds(120),
        DescriptorBudget.PROCESS);
  }
}
