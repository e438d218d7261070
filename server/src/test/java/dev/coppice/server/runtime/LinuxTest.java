package dev.coppice.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@EnabledOnOs(OS.LINUX)
class LinuxTest {
  /** The uptime includes the time in suspension, and is rounded down to 10 ms. */
  @Test
  void bootTimeIsTheUptime() throws IOException {
    double startSeconds = Linux.readBootTimeNanos() / 1e9;
    String uptime = Files.readString(Path.of("/proc/uptime"));
    double endSeconds = Linux.readBootTimeNanos() / 1e9;
    assertThat(Double.parseDouble(uptime.substring(0, uptime.indexOf(' '))))
        .isBetween(startSeconds - 0.011, endSeconds);
  }
}
