package dev.coppice.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Properties;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import picocli.CommandLine;
import picocli.CommandLine.PropertiesDefaultProvider;

class CoppiceCommandTest {
  private final StringWriter output = new StringWriter();

  @TempDir Path directory;

  static Stream<String> listCommands() {
    return listCommandNames(CoppiceCommand.createCommandLine());
  }

  private static Stream<String> listCommandNames(CommandLine command) {
    return command.getSubcommands().values().stream()
        .filter(child -> !child.getCommandSpec().helpCommand())
        .flatMap(
            child ->
                Stream.concat(
                    Stream.of(child.getCommandSpec().qualifiedName()), listCommandNames(child)));
  }

  @ParameterizedTest
  @MethodSource("listCommands")
  void helpHasAnExample(String command) throws IOException {
    assertThat(execute(command.substring("coppice ".length()) + " --help")).isZero();
    assertThat(output.toString()).containsSubsequence("Usage: " + command, "Examples:", command);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "statsu | Did you mean",
        "cluster | Missing required subcommand",
        "cluster | Start one process per node",
        "cluster start | --data-dir",
        "cluster start --data-dir absent --nodes 0 | --nodes=0",
        "cluster start --data-dir absent --dimension 5000 | --dimension=5000",
        "cluster start --data-dir absent --base-port 65534 | --base-port=65534",
        "cluster start --data-dir absent --trust-disks | Remove the option",
        "node --data-dir absent --trust-disks | Remove the option",
        "node --data-dir absent --no-leases | Remove the option",
        "cluster stop --data-dir absent | contains no cluster",
        "status --seeds db1 | is not HOST:PORT",
        "status --timeout 0 | --timeout=0",
        "status --token-file absent | needs --ca-certificate",
        "workload steady absent --base absent --queries absent | no such file",
        "bench-merge absent | no such file",
        "estimate absent --dimension 2 --point-count 5 --query-rate 1 | --point-count=5",
        "estimate absent --dimension 2 --point-count 1000000 --query-rate 1 | no such file",
        "query | --vector",
        "query --id 1 --vector 1 | mutually exclusive",
        "query --id 1 -k 0 | -k=0"
      })
  void invalidArgumentsGiveAMessageAndExitCode2(String arguments, String expectedMessage)
      throws IOException {
    assertThat(execute(arguments)).isEqualTo(2);
    assertThat(output.toString()).contains(expectedMessage).doesNotContain("Exception");
  }

  @ParameterizedTest
  @CsvSource({"init, 30", "status, 10"})
  void hasDocumentedDefaultTimeout(String command, double expectedSeconds) {
    double timeoutSeconds =
        CoppiceCommand.createCommandLine()
            .parseArgs(command)
            .subcommand()
            .commandSpec()
            .findOption("--timeout")
            .getValue();
    assertThat(timeoutSeconds).isEqualTo(expectedSeconds);
  }

  @Test
  void fileErrorKeepsItsContext() throws IOException {
    Files.createFile(directory.resolve("absent"));
    assertThat(execute("credentials absent")).isEqualTo(1);
    assertThat(output.toString()).contains("cannot write credentials to " + directory);
  }

  /** Every default address is one that the test owns, in case a check lets a command proceed. */
  private int execute(String arguments) throws IOException {
    var writer = new PrintWriter(output, true);
    try (var socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      var defaults = new Properties();
      defaults.setProperty("seeds", "127.0.0.1:" + socket.getLocalPort());
      defaults.setProperty("base-port", Integer.toString(socket.getLocalPort()));
      return CoppiceCommand.createCommandLine()
          .setDefaultValueProvider(new PropertiesDefaultProvider(defaults))
          .setOut(writer)
          .setErr(writer)
          .execute(arguments.replace("absent", directory.resolve("absent").toString()).split(" "));
    }
  }
}
