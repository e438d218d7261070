package dev.coppice.cli.cluster;

import dev.coppice.formats.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import tools.jackson.core.JacksonException;

/** The files that describe a local cluster: its options, and its nodes for other programs. */
final class ClusterFiles {
  private static final String OPTIONS_FILE = "options.json";
  private static final String NODES_FILE = "cluster.json";

  record NodeEntry(long pid, String address, String httpUrl, String dataDir) {}

  record NodeList(List<NodeEntry> nodes) {}

  private ClusterFiles() {}

  static Optional<LocalClusterOptions> readOptions(Path directory) throws IOException {
    return readFile(directory.resolve(OPTIONS_FILE), LocalClusterOptions.class);
  }

  static List<NodeEntry> readNodes(Path directory) throws IOException {
    return readFile(directory.resolve(NODES_FILE), NodeList.class)
        .map(NodeList::nodes)
        .orElse(List.of());
  }

  static void writeFiles(Path directory, LocalClusterOptions options, List<LocalNode> nodes)
      throws IOException {
    Json.writeFile(directory.resolve(OPTIONS_FILE), options);
    Json.writeFile(
        directory.resolve(NODES_FILE),
        new NodeList(nodes.stream().map(ClusterFiles::createEntry).toList()));
  }

  private static NodeEntry createEntry(LocalNode node) {
    return new NodeEntry(
        node.getPid(), node.getAddress(), node.getHttpUrl(), node.getDataDirectory().toString());
  }

  private static <T> Optional<T> readFile(Path path, Class<T> type) throws IOException {
    if (!Files.exists(path)) {
      return Optional.empty();
    }
    try {
      return Optional.of(Json.MAPPER.readValue(path, type));
    } catch (JacksonException e) {
      throw new IOException("%s is malformed: %s".formatted(path, e.getOriginalMessage()), e);
    }
  }
}
