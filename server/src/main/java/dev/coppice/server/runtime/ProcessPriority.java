package dev.coppice.server.runtime;

import dev.coppice.protocol.runtime.Workers;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Pattern;

/** Makes threads yield the CPU to queries. Only Linux is supported; elsewhere nothing changes. */
public final class ProcessPriority {
  /**
   * Against a busy thread of normal priority this gets about 10% of a core. A larger share lets two
   * segment builds saturate a node at 70% load.
   */
  private static final int LOW_PRIORITY_NICE_VALUE = 10;

  /** A split must end before its cell has grown much further, so it precedes builds and C2. */
  private static final int PLANNING_NICE_VALUE = 5;

  /**
   * A thread that wakes waits for the rest of the running one's slice, unless its own is shorter.
   */
  private static final long SHORT_SLICE_NANOS = 500_000;

  /**
   * At equal priority, a marking cycle would halve the event loop's speed for 0.2 s, and C2 for
   * seconds after any rare event that discards compiled code. C1 keeps its priority: it needs
   * milliseconds, and until then the event loop interprets the discarded code.
   */
  private static final int JVM_NICE_VALUE = 7;

  private static final Path THREAD_DIRECTORY = Path.of("/proc/self/task");
  private static final Pattern JVM_THREAD_NAME =
      Pattern.compile("C2 Compiler|G1 Conc|G1 Main Marker");

  private ProcessPriority() {}

  /** Lowers the priority of C2 and of G1's marking. The JVM's own option for this needs root. */
  public static void lowerJvmThreads() {
    File[] threads = THREAD_DIRECTORY.toFile().listFiles();
    for (File thread : threads == null ? new File[0] : threads) {
      try {
        if (JVM_THREAD_NAME
            .matcher(Files.readString(thread.toPath().resolve("comm")))
            .lookingAt()) {
          Linux.setNiceValue(Integer.parseInt(thread.getName()), JVM_NICE_VALUE);
        }
      } catch (IOException _) {
        // The thread has ended.
      }
    }
  }

  static void lowerCurrentThread(Workers.Lane lane) {
    Linux.setNiceValue(
        Linux.CURRENT_THREAD,
        lane == Workers.Lane.PLANNING || lane == Workers.Lane.LONG_LOOKUP
            ? PLANNING_NICE_VALUE
            : LOW_PRIORITY_NICE_VALUE);
  }

  /** Lets the calling thread preempt the others when it wakes. Its share of the CPU stays. */
  static void expediteCurrentThread() {
    Linux.setTimeSlice(SHORT_SLICE_NANOS);
  }
}
