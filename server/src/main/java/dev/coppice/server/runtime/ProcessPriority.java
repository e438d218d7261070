package dev.coppice.server.runtime;

/** Makes threads yield the CPU to queries. Only Linux is supported; elsewhere nothing changes. */
public final class ProcessPriority {
  /** Against a busy thread of normal priority this gets about 30% of a core. */
  private static final int LOW_PRIORITY_NICE_VALUE = 4;

  private ProcessPriority() {}

  static void lowerCurrentThread() {
    Linux.setNiceValue(Linux.CURRENT_THREAD, LOW_PRIORITY_NICE_VALUE);
  }
}
