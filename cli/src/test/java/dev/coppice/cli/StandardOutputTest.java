package dev.coppice.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.server.storage.FileDisk;
import java.io.IOException;
import java.io.PrintStream;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import org.apache.commons.io.output.BrokenOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;

@Isolated
class StandardOutputTest {
  @TempDir Path directory;

  @Test
  void commandFailsIfItsOutputIsLost() throws IOException {
    assertCommandFails("init", "--data-dir", directory.toString());
    FileDisk.deleteCommitPositions(directory, "");
    assertCommandFails("--version");
  }

  private static void assertCommandFails(String... arguments) {
    var errors = new StringWriter();
    PrintStream original = System.out;
    System.setOut(new PrintStream(BrokenOutputStream.INSTANCE, true, UTF_8));
    try {
      assertThat(
              CoppiceCommand.createCommandLine()
                  .setErr(new PrintWriter(errors, true))
                  .execute(arguments))
          .isEqualTo(1);
    } finally {
      System.setOut(original);
    }
    assertThat(errors.toString())
        .contains(": cannot write to standard output")
        .doesNotContain("Exception");
  }
}
