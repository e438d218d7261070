package dev.coppice.cli;

import static dev.coppice.cli.Launcher.runCoppice;

import dev.coppice.cli.cluster.LocalCluster;
import dev.coppice.cli.cluster.LocalClusterOptions;
import dev.coppice.cli.cluster.Ports;
import dev.coppice.client.ClientOptions;
import dev.coppice.client.CoppiceClient;
import dev.coppice.formats.Json;
import java.io.IOException;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/** A cluster that is operated through {@code coppice cluster}. */
final class TestCluster {
  private static final int MAX_NODE_COUNT = 5;

  private final Path directory;

  TestCluster(Path directory) {
    this.directory = directory;
  }

  void create(int nodeCount, Object... options) throws Exception {
    int basePort = Ports.findFreeBasePort(MAX_NODE_COUNT);
    start(concatenate(options, "--nodes", nodeCount, "--base-port", basePort));
  }

  String start(Object... options) throws Exception {
    return runCoppice(
            concatenate(new Object[] {"cluster", "start", "--data-dir", directory}, options))
        .checkSuccess();
  }

  String stop() throws Exception {
    return runCoppice("cluster", "stop", "--data-dir", directory).checkSuccess();
  }

  /** Stops the nodes, and deletes their files outside the test's directory. */
  void destroy() throws Exception {
    stop();
    try (LocalCluster cluster = LocalCluster.openDetached(directory, readOptions())) {
      cluster.deleteCommitPositions();
    }
  }

  /** Runs a command with this cluster's seeds. */
  Launcher.Result run(Object... arguments) throws Exception {
    return runCoppice(
        concatenate(arguments, "--seeds", String.join(",", readOptions().getSeeds())));
  }

  /**
   * Runs {@code recover} with the {@code --plan} and {@code --evict} of a dry run, and {@code
   * options}.
   */
  Launcher.Result runRecovery(Object... options) throws Exception {
    Matcher approval =
        Pattern.compile("--yes --plan \\w+( --evict \\S+\\d)?")
            .matcher(run("recover").checkSuccess());
    if (!approval.find()) {
      throw new AssertionError("the dry run has printed no --plan");
    }
    return run(concatenate(("recover " + approval.group()).split(" "), options));
  }

  CoppiceClient connect() throws IOException {
    return CoppiceClient.connect(ClientOptions.create(readOptions().getSeeds()));
  }

  /** Returns the entries of cluster.json. */
  JsonNode readNodes() {
    return Json.MAPPER.readTree(directory.resolve("cluster.json")).get("nodes");
  }

  void killNodes(int... indexes) throws Exception {
    try (LocalCluster cluster = LocalCluster.openDetached(directory, readOptions())) {
      for (int index : indexes) {
        cluster.getNode(index).kill();
      }
    }
  }

  void pauseNode(int index) throws Exception {
    try (LocalCluster cluster = LocalCluster.openDetached(directory, readOptions())) {
      cluster.getNode(index).pause();
    }
  }

  void stopNode(int index) throws Exception {
    try (LocalCluster cluster = LocalCluster.openDetached(directory, readOptions())) {
      cluster.getNode(index).stop();
    }
  }

  private LocalClusterOptions readOptions() throws IOException {
    return LocalCluster.readOptions(directory).orElseThrow();
  }

  private static Object[] concatenate(Object[] first, Object... second) {
    return Stream.concat(Stream.of(first), Stream.of(second)).toArray();
  }
}
