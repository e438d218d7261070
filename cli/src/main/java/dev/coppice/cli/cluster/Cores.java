package dev.coppice.cli.cluster;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Assigns the cores that this process may use to nodes. It needs Linux. */
final class Cores {
  private static final Path PROCESS_STATUS = Path.of("/proc/self/status");
  private static final String ALLOWED_LIST_KEY = "Cpus_allowed_list:";

  private Cores() {}

  /** Returns this process's affinity in the kernel's list format, such as {@code 0-3,8}. */
  static String readAllowedList() throws IOException {
    return Files.readAllLines(PROCESS_STATUS).stream()
        .filter(line -> line.startsWith(ALLOWED_LIST_KEY))
        .map(line -> line.substring(ALLOWED_LIST_KEY.length()).strip())
        .findFirst()
        .orElseThrow(() -> new IOException(PROCESS_STATUS + " lacks " + ALLOWED_LIST_KEY));
  }

  /** Returns the cores of one node, in the same format. */
  static String assignCores(String allowedList, LocalClusterOptions options, int nodeIndex) {
    List<Integer> cores =
        Arrays.stream(allowedList.split(","))
            .flatMapToInt(Cores::parseRange)
            .filter(core -> core >= options.firstCore())
            .boxed()
            .toList();
    int count = options.coresPerNode();
    if ((long) options.nodeCount() * count > cores.size()) {
      throw new IllegalArgumentException(
          "--nodes=%d and --cores-per-node=%d need %d cores, but this process may use only %d from --first-core=%d on (allowed: %s)"
              .formatted(
                  options.nodeCount(),
                  count,
                  (long) options.nodeCount() * count,
                  cores.size(),
                  options.firstCore(),
                  allowedList));
    }
    return cores.subList(nodeIndex * count, (nodeIndex + 1) * count).stream()
        .map(String::valueOf)
        .collect(Collectors.joining(","));
  }

  private static IntStream parseRange(String range) {
    String[] bounds = range.split("-", -1);
    return IntStream.rangeClosed(
        Integer.parseInt(bounds[0]), Integer.parseInt(bounds[bounds.length - 1]));
  }
}
