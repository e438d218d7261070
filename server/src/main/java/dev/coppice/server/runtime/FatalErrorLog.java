package dev.coppice.server.runtime;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Leaves the stack trace of a node's last fatal error in its data directory. */
public final class FatalErrorLog {
  private static final Logger LOGGER = LoggerFactory.getLogger(FatalErrorLog.class);
  private static final String FILE_NAME = "fatal-error.log";

  /** A hung disk must not keep a failed node running. */
  private static final Duration WRITE_TIMEOUT = Duration.ofMillis(500);

  private FatalErrorLog() {}

  public static void writeTrace(Path dataDirectory, Throwable failure) {
    var text = new StringWriter();
    text.append("%s [%s] ".formatted(Instant.now(), Thread.currentThread().getName()));
    failure.printStackTrace(new PrintWriter(text));
    Path path = dataDirectory.resolve(FILE_NAME);
    try {
      Thread.ofPlatform()
          .daemon()
          .start(() -> writeFile(path, text.toString()))
          .join(WRITE_TIMEOUT);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private static void writeFile(Path path, String text) {
    try {
      Files.writeString(path, text);
    } catch (IOException e) {
      LOGGER.warn("Cannot write {}: {}", path, e.toString());
    }
  }
}
