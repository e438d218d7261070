package dev.coppice.cli.cluster;

import static dev.coppice.protocol.cluster.ClusterSettings.CELL_VOTER_COUNT;
import static dev.coppice.protocol.cluster.ClusterSettings.METADATA_VOTER_COUNT;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.coppice.cli.cluster.ClusterFiles.NodeEntry;
import dev.coppice.client.ClientOptions;
import dev.coppice.client.init.ClusterInitializer;
import dev.coppice.protocol.message.Limits;
import dev.coppice.protocol.net.CredentialFiles;
import dev.coppice.protocol.net.TransportSecurity;
import dev.coppice.protocol.runtime.Role;
import dev.coppice.server.storage.FileDisk;
import java.io.Closeable;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * A cluster with one process per node on loopback. Nodes start through the launcher that the system
 * property {@code coppice.launcher} names, so that JVM options are defined only there. Use {@link
 * #getNode} to kill, pause or resume a node, and {@link #startNode} to restart it. Thread-safe.
 *
 * <p>An open cluster holds a lock on its directory, for which other programs wait.
 */
public final class LocalCluster implements Closeable {
  private static final Duration BASE_START_TIMEOUT = Duration.ofMinutes(2);
  private static final Duration START_TIMEOUT_PER_NODE = Duration.ofSeconds(3);

  private final Path directory;
  private final LocalClusterOptions options;
  private final boolean isDetached;
  private final FileChannel lockChannel;
  private final List<LocalNode> nodes;
  private boolean isClosed;

  private LocalCluster(Path path, LocalClusterOptions options, boolean isDetached)
      throws IOException {
    this.options = options;
    this.isDetached = isDetached;
    directory = Files.createDirectories(path).toRealPath();
    lockChannel = FileChannel.open(directory.resolve("cluster.lock"), CREATE, WRITE);
    try {
      lockChannel.lock();
      readOptions(directory).ifPresent(options::checkCompatibleWith);
      List<NodeEntry> entries = ClusterFiles.readNodes(directory);
      nodes =
          IntStream.range(0, options.nodeCount())
              .mapToObj(
                  index -> {
                    long pid = index < entries.size() ? entries.get(index).pid() : 0;
                    return new LocalNode(directory, options, index, isDetached, pid);
                  })
              .toList();
    } catch (IOException | RuntimeException e) {
      lockChannel.close();
      throw e;
    }
  }

  /** Opens or creates a cluster whose nodes {@link #close} kills. It starts no node. */
  public static LocalCluster open(Path directory, LocalClusterOptions options) throws IOException {
    return new LocalCluster(directory, options, false);
  }

  /** Opens or creates a cluster whose nodes outlive this process and its terminal. */
  public static LocalCluster openDetached(Path directory, LocalClusterOptions options)
      throws IOException {
    return new LocalCluster(directory, options, true);
  }

  /** Returns the options with which the cluster in {@code directory} was last started. */
  public static Optional<LocalClusterOptions> readOptions(Path directory) throws IOException {
    return ClusterFiles.readOptions(directory);
  }

  public LocalNode getNode(int index) {
    return nodes.get(index);
  }

  public List<LocalNode> getNodes() {
    return nodes;
  }

  /** Returns the options of a client with the admin role. */
  public ClientOptions createClientOptions() {
    ClientOptions clientOptions = ClientOptions.create(options.getSeeds());
    if (options.credentialsDirectory() == null) {
      return clientOptions;
    }
    Path credentials = Path.of(options.credentialsDirectory());
    return clientOptions.withCredentials(
        credentials.resolve(CredentialFiles.CA_CERTIFICATE),
        TransportSecurity.readToken(
            credentials.resolve(CredentialFiles.getTokenFileName(Role.ADMIN))));
  }

  /**
   * Starts the nodes that are not running and waits until the cluster serves.
   *
   * @return the number of nodes that were started
   * @throws IOException if a port is in use, a node exits or the cluster does not serve in time
   */
  public int start() throws IOException, InterruptedException {
    ClientOptions clientOptions = createClientOptions();
    boolean needsInitRequest = isNew() && !FileDisk.canPermitFounding();
    if (nodes.size() > 1
        && readOptions(directory).filter(old -> old.nodeCount() == 1).isPresent()) {
      // A standalone node admits others only after a start with more seeds.
      checkPortsOfStoppedNodes();
      nodes.getFirst().stop();
    }
    int startedCount = spawnStoppedNodes(nodes).size();
    if (needsInitRequest) {
      ClusterInitializer.initializeCluster(
          clientOptions.withTimeout(Duration.ofMillis(Limits.MAX_TIMEOUT_MILLIS)));
    }
    awaitServing(
        clientOptions,
        CELL_VOTER_COUNT,
        BASE_START_TIMEOUT.plus(START_TIMEOUT_PER_NODE.multipliedBy(nodes.size())));
    return startedCount;
  }

  /**
   * Waits until all nodes are members, every group has all its voters and searches succeed.
   *
   * @throws IOException if a node is not running or the cluster does not serve in time
   */
  public void awaitFullRedundancy(Duration timeout) throws IOException, InterruptedException {
    awaitServing(createClientOptions(), METADATA_VOTER_COUNT, timeout);
  }

  /** Starts one node unless it is running, and returns without waiting for it. */
  public void startNode(int index) throws IOException, InterruptedException {
    spawnStoppedNodes(List.of(nodes.get(index)));
  }

  /** Stops all nodes gracefully, and returns how many were running. */
  public int stop() throws IOException, InterruptedException {
    List<LocalNode> runningNodes = nodes.stream().filter(LocalNode::isRunning).toList();
    for (LocalNode node : runningNodes) {
      node.requestStop();
    }
    for (LocalNode node : runningNodes) {
      node.awaitStop();
    }
    return runningNodes.size();
  }

  /** Deletes the files that stopped nodes have outside the directory, once that is obsolete. */
  public void deleteCommitPositions() throws IOException {
    for (LocalNode node : nodes) {
      FileDisk.deleteCommitPositions(node.getDataDirectory(), node.getAddress());
    }
  }

  /** Kills the nodes unless the cluster is detached, and unlocks the directory. Files stay. */
  @Override
  public synchronized void close() throws IOException {
    isClosed = true;
    try (lockChannel) {
      if (!isDetached) {
        for (LocalNode node : nodes) {
          node.kill();
        }
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while killing the nodes in " + directory);
    }
  }

  private synchronized List<LocalNode> spawnStoppedNodes(List<LocalNode> candidates)
      throws IOException, InterruptedException {
    if (isClosed) {
      throw new IOException("the cluster in %s is closed".formatted(directory));
    }
    List<LocalNode> stoppedNodes = candidates.stream().filter(node -> !node.isRunning()).toList();
    for (LocalNode node : stoppedNodes) {
      node.checkPortsAreFree();
    }
    // Unlike a request, the permission outlasts a start that is interrupted.
    if (isNew() && FileDisk.canPermitFounding()) {
      FileDisk.permitFounding(nodes.getFirst().getDataDirectory());
    }
    for (LocalNode node : stoppedNodes) {
      node.spawnProcess();
      // After each node, so that an interrupted start leaves no process unrecorded.
      ClusterFiles.writeFiles(directory, options, nodes);
    }
    return stoppedNodes;
  }

  private void checkPortsOfStoppedNodes() throws IOException, InterruptedException {
    for (LocalNode node : nodes) {
      if (!node.isRunning()) {
        node.checkPortsAreFree();
      }
    }
  }

  private boolean isNew() {
    return nodes.stream().noneMatch(node -> Files.exists(node.getDataDirectory()));
  }

  private void awaitServing(
      ClientOptions clientOptions, int minMetadataVoterCount, Duration timeout)
      throws IOException, InterruptedException {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    List<String> addresses = nodes.stream().map(LocalNode::getAddress).toList();
    try (var probe = new ReadinessProbe(clientOptions, addresses, minMetadataVoterCount)) {
      while (true) {
        Optional<String> problem = probe.findProblem();
        checkNodesAreRunning();
        if (problem.isEmpty()) {
          return;
        }
        if (System.nanoTime() - deadlineNanos >= 0) {
          throw new IOException(
              "the cluster did not serve within %d s: %s; the logs are in %s"
                  .formatted(timeout.toSeconds(), problem.get(), directory));
        }
        Thread.sleep(Polling.INTERVAL);
      }
    }
  }

  private void checkNodesAreRunning() throws IOException {
    for (LocalNode node : nodes) {
      if (!node.isRunning()) {
        throw new IOException(
            "node %s has exited; %s ends with:%n%s"
                .formatted(node.getAddress(), node.getLogFile(), node.readLogTail()));
      }
    }
  }
}
