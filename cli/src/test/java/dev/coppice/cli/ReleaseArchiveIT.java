package dev.coppice.cli;

import static dev.coppice.cli.Launcher.runProcess;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.BufferedReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Runs the demo from the release archive, through a symbolic link and outside the checkout. */
@Timeout(300)
class ReleaseArchiveIT {
  @TempDir static Path directory;
  @TempDir Path temporaryDirectory;

  @BeforeAll
  static void unpackArchive() throws Exception {
    Path release = Files.createDirectory(directory.resolve("path with spaces"));
    String archive = System.getProperty("coppice.archive");
    runProcess(
            new ProcessBuilder(
                "tar", "-xzf", archive, "-C", release.toString(), "--strip-components=1"))
        .checkSuccess();
    assertThat(release.resolve("docs/operations.md")).exists();
    assertThat(release.resolve("python/src/coppice/__init__.py")).exists();
    Files.createSymbolicLink(directory.resolve("coppice"), release.resolve("bin/coppice"));
  }

  @Test
  void demoPassesAndRemovesItsFiles() throws Exception {
    assertThat(runProcess(createDemoProcess()).checkSuccess())
        .containsPattern("PASSED: 0 of [1-9][\\d,]* checked answers");
    assertThat(temporaryDirectory).isEmptyDirectory();
  }

  @Test
  void interruptedDemoRemovesItsProcessesAndFiles() throws Exception {
    Process demo = createDemoProcess().redirectErrorStream(true).start();
    try (BufferedReader output = demo.inputReader()) {
      assertThat(output.lines().anyMatch(line -> line.startsWith("Dashboard"))).isTrue();
      List<ProcessHandle> nodes = demo.children().toList();
      demo.destroy();
      demo.waitFor();
      assertThat(nodes).isNotEmpty().noneMatch(ProcessHandle::isAlive);
      assertThat(temporaryDirectory).isEmptyDirectory();
    } finally {
      demo.destroy();
    }
  }

  private ProcessBuilder createDemoProcess() {
    var builder =
        new ProcessBuilder("./coppice", "demo", "--points=20000", "--phase-seconds=2")
            .directory(directory.toFile());
    builder.environment().remove("COPPICE_JAR");
    builder.environment().put("COPPICE_JAVA_OPTIONS", "-Djava.io.tmpdir=" + temporaryDirectory);
    return builder;
  }
}
