package dev.coppice.server.runtime;

/** Makes threads yield the CPU to queries. Only Linux is supported; elsewhere nothing changes. */
public final class ProcessPriority {
  /**
   * Against a busy thread of normal priority this gets about 10% of a core. A larger share lets two
   * segment builds saturate a node at 70% load (journal/jit-and-gc.md).
   */
  private static final int LOW_PRIORITY_NICE_VALUE = 10;

  private ProcessPriority() {}

  static void lowerCurrentThread() {
    Linux.setNiceValue(Linux.CURRENT_THREAD, LOW_PRIORITY_NICE_VALUE);
  }
}
