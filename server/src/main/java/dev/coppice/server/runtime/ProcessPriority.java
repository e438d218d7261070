package dev.coppice.server.runtime;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Pattern;

/** Makes threads yield the CPU to queries. Only Linux is supported; elsewhere nothing changes. */
public final class ProcessPriority {
  /**
   * Against a busy thread of normal priority this gets about 10% of a core. A larger share lets two
   * segment builds saturate a node at 70% load (journal/jit-and-gc.md).
   */
  private static final int LOW_PRIORITY_NICE_VALUE = 10;

  /**
   * With both compilers running, the event loop keeps 70% of a core. A failure, like any other rare
   * event, discards compiled code on all nodes at once, and at equal priority the compilers would
   * take up to two thirds of each core (journal/failover.md).
   */
  private static final int COMPILER_NICE_VALUE = 7;

  private static final Path THREAD_DIRECTORY = Path.of("/proc/self/task");
  private static final Pattern COMPILER_THREAD_NAME = Pattern.compile("C[12] Compiler");

  private ProcessPriority() {}

  /** Lowers the priority of the JIT compilers. The JVM's own option for this needs root. */
  public static void lowerCompilerThreads() {
    File[] threads = THREAD_DIRECTORY.toFile().listFiles();
    for (File thread : threads == null ? new File[0] : threads) {
      try {
        if (COMPILER_THREAD_NAME
            .matcher(Files.readString(thread.toPath().resolve("comm")))
            .lookingAt()) {
          Linux.setNiceValue(Integer.parseInt(thread.getName()), COMPILER_NICE_VALUE);
        }
      } catch (IOException _) {
        // The thread has ended.
      }
    }
  }

  static void lowerCurrentThread() {
    Linux.setNiceValue(Linux.CURRENT_THREAD, LOW_PRIORITY_NICE_VALUE);
  }
}
