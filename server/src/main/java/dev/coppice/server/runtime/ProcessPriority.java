package dev.coppice.server.runtime;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Makes threads yield the CPU to queries. Only Linux is supported; elsewhere nothing changes. */
public final class ProcessPriority {
  private static final Logger LOGGER = LoggerFactory.getLogger(ProcessPriority.class);

  /** Against a busy thread of normal priority this gets about a tenth of a core. */
  private static final int LOW_PRIORITY_NICE_VALUE = 4;

  private ProcessPriority() {}

  static void lowerCurrentThread() {
    Linux.setNiceValue(Linux.CURRENT_THREAD, LOW_PRIORITY_NICE_VALUE);
  }

  /**
   * Lowers the JIT compiler threads and returns their number. Those that the JVM adds later inherit
   * the priority from the compiler thread that starts them.
   */
  public static int lowerCompilerThreads() {
    if (!Linux.IS_LINUX) {
      return 0;
    }
    int threadCount = 0;
    try (DirectoryStream<Path> threads = Files.newDirectoryStream(Path.of("/proc/self/task"))) {
      for (Path thread : threads) {
        if (isCompilerThread(thread)) {
          Linux.setNiceValue(
              Integer.parseInt(thread.getFileName().toString()), LOW_PRIORITY_NICE_VALUE);
          threadCount++;
        }
      }
    } catch (IOException cause) {
      throw new UncheckedIOException("cannot list the threads in /proc/self/task", cause);
    }
    return threadCount;
  }

  private static boolean isCompilerThread(Path thread) {
    try {
      return Files.readString(thread.resolve("comm")).startsWith(" Compiler", "C1".length());
    } catch (IOException cause) {
      LOGGER.debug("The thread {} has exited", thread, cause);
      return false;
    }
  }
}
