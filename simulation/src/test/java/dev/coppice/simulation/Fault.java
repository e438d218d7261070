package dev.coppice.simulation;

/** The fault model. Each fault has a target and a duration, and ends by itself. */
enum Fault {
  /** The process ends; the kernel closes its connections and keeps its unsynced writes. */
  KILL,
  /** The machine stops answering and loses or tears its unsynced writes. */
  POWER_LOSS,
  CLUSTER_POWER_LOSS,
  CRASH_IN_DISK_OPERATION,
  /** All threads pause, or only the owner thread, while the query loops go on serving reads. */
  PAUSE,
  PAUSE_OF_ALL_THREADS,
  /** The target reaches no other node, but clients still reach it. */
  ISOLATION,
  PARTITION,
  ONE_WAY_PARTITION,
  /** Messages to or from the target are delayed by up to the fault's duration. */
  SLOW_LINK,
  /** Messages between any processes are lost or reordered. */
  MESSAGE_LOSS,
  /** Messages of one type arrive only after the fault, when their senders have moved on. */
  HELD_MESSAGES,
  CONNECTION_RESET,
  /** Wall clocks jump by days in either direction, or monotonic clocks forward. */
  CLOCK_JUMP,
  /** Clocks stop, or run up to 100 times too slowly or too fast. */
  CLOCK_RATE,
  /** Whole processes pause, and none of their clocks shows it. */
  HIDDEN_PAUSE,
  /** The target's fsyncs, scans, copies or segment builds stop. */
  STALLED_WORKER,
  FULL_DISK,

  EMPTY_DISK,
  /** The target restarts from a block-level snapshot of any earlier state. */
  OLD_DISK,
  /** A byte of the WAL changes while the target is down. */
  CORRUPT_LOG,
  /** A byte of a segment changes while the target is down. */
  CORRUPT_SEGMENT,
  /** A byte of a segment changes while the target runs. */
  CORRUPT_OPEN_SEGMENT;

  /** Returns whether the fault destroys synced data; see {@link DiskLosses}. */
  boolean isDestructive() {
    return compareTo(EMPTY_DISK) >= 0;
  }
}
