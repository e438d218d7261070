package dev.coppice.cli.chaos;

import static java.util.Objects.requireNonNull;

import dev.coppice.cli.chaos.ProxyNetwork.Link;
import dev.coppice.cli.cluster.LocalCluster;
import dev.coppice.cli.cluster.LocalNode;
import dev.coppice.server.storage.FileDisk;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.apache.commons.io.file.PathUtils;

/** Starts faults on the processes, disks and links of a cluster. */
final class FaultInjector {
  private static final Duration MIN_SNAPSHOT_AGE = Duration.ofMillis(500);
  private static final int MAX_SNAPSHOTS_PER_NODE = 3;
  private static final Duration SLOW_PAUSE_TIME = Duration.ofMillis(450);
  private static final Duration SLOW_RUN_TIME = Duration.ofMillis(50);

  /** Ends one fault. */
  interface Repair {
    void run() throws IOException, InterruptedException;
  }

  private final LocalCluster cluster;
  private final ProxyNetwork network;
  private final RandomGenerator random;

  /** The copies of each node's files, oldest first. */
  private final Map<LocalNode, List<Path>> snapshots = new HashMap<>();

  private int snapshotCount;

  FaultInjector(ProxiedCluster proxied, RandomGenerator random) {
    cluster = proxied.cluster();
    network = proxied.network();
    this.random = random;
  }

  /** Starts a fault on {@code nodes}, which is one node unless the scope is the cluster. */
  Repair startFault(FaultKind kind, List<Integer> nodes) throws IOException, InterruptedException {
    int index = nodes.getFirst();
    LocalNode node = cluster.getNode(index);
    Repair restart =
        () -> {
          for (int stoppedIndex : nodes) {
            cluster.startNode(stoppedIndex);
          }
        };
    List<Integer> others = getOtherNodes(nodes);
    return switch (kind) {
      case KILL, KILL_ALL -> {
        for (int killedIndex : nodes) {
          cluster.getNode(killedIndex).kill();
        }
        yield restart;
      }
      case STOP -> {
        node.stop();
        yield restart;
      }
      case PAUSE -> {
        node.pause();
        yield node::resume;
      }
      case SLOW -> pauseRepeatedly(node);
      case PACKET_LOSS -> {
        network.setLossy(index, true);
        yield () -> network.setLossy(index, false);
      }
      case NEW_CONTAINER -> {
        node.stop();
        FileDisk.deleteCommitPositions(node.getDataDirectory(), node.getAddress());
        yield restart;
      }
      case ISOLATE -> {
        if (random.nextBoolean()) {
          others.add(network.getClientEndpoint());
        }
        yield blockLinks(nodes, others, true);
      }
      case ONE_WAY ->
          random.nextBoolean()
              ? blockLinks(nodes, others, false)
              : blockLinks(others, nodes, false);
      case PARTIAL_PARTITION -> {
        Collections.shuffle(others, random);
        yield blockLinks(nodes, others.subList(0, random.nextInt(1, others.size())), true);
      }
      case CLIENT_PARTITION -> blockLinks(nodes, List.of(network.getClientEndpoint()), true);
      case PARTITION -> blockLinks(nodes, others, true);
      case FULL_DISK -> {
        node.setDiskFull(true);
        yield () -> node.setDiskFull(false);
      }
      case EMPTY_DISK -> {
        node.kill();
        PathUtils.deleteDirectory(node.getDataDirectory());
        yield restart;
      }
      case OLD_DISK -> {
        restoreSnapshot(node);
        yield restart;
      }
      case TORN_WAL -> {
        node.kill();
        DiskDamage.tearWal(node.getDataDirectory(), random);
        yield restart;
      }
      case CORRUPT_SEGMENT -> {
        node.kill();
        DiskDamage.corruptSegment(node.getDataDirectory(), random);
        yield restart;
      }
    };
  }

  /**
   * Copies the files of the paused node, for a later {@link FaultKind#OLD_DISK}. A node reads only
   * names and contents, so it cannot tell the copy from a block-level snapshot.
   */
  void saveSnapshot(int index) throws IOException, InterruptedException {
    LocalNode node = cluster.getNode(index);
    Path directory = node.getDataDirectory();
    Path copy = directory.resolveSibling(directory.getFileName() + ".snapshot-" + snapshotCount++);
    node.pause();
    node.awaitPause();
    PathUtils.copyDirectory(directory, copy);
    node.resume();
    List<Path> paths = snapshots.computeIfAbsent(node, _ -> new ArrayList<>());
    if (paths.size() == MAX_SNAPSHOTS_PER_NODE) {
      PathUtils.deleteDirectory(paths.remove(random.nextInt(paths.size())));
    }
    paths.add(copy);
    Thread.sleep(MIN_SNAPSHOT_AGE);
  }

  /** Restores the latest snapshot or any other, which may belong to an earlier node id. */
  private void restoreSnapshot(LocalNode node) throws IOException, InterruptedException {
    List<Path> paths = requireNonNull(snapshots.get(node), "the node has no snapshot");
    Path snapshot =
        random.nextBoolean() ? paths.getLast() : paths.get(random.nextInt(paths.size()));
    node.kill();
    PathUtils.deleteDirectory(node.getDataDirectory());
    PathUtils.copyDirectory(snapshot, node.getDataDirectory());
  }

  private static Repair pauseRepeatedly(LocalNode node) {
    var isEnded = new AtomicBoolean();
    var pauses =
        new FutureTask<>(
            () -> {
              while (!isEnded.get()) {
                node.pause();
                Thread.sleep(SLOW_PAUSE_TIME);
                node.resume();
                Thread.sleep(SLOW_RUN_TIME);
              }
              return true;
            });
    Thread.ofPlatform().daemon().start(pauses);
    return () -> {
      isEnded.set(true);
      try {
        pauses.get();
      } catch (ExecutionException e) {
        throw new IOException("cannot pause the node at " + node.getAddress(), e);
      }
    };
  }

  private Repair blockLinks(List<Integer> sources, List<Integer> targets, boolean isSymmetric) {
    var links = new ArrayList<Link>();
    for (int source : sources) {
      for (int target : targets) {
        links.add(new Link(source, target));
        if (isSymmetric) {
          links.add(new Link(target, source));
        }
      }
    }
    network.blockLinks(links);
    boolean isDelayedDataLost = random.nextBoolean();
    return () -> network.unblockLinks(links, isDelayedDataLost);
  }

  private List<Integer> getOtherNodes(List<Integer> nodes) {
    var others = new ArrayList<>(IntStream.range(0, cluster.getNodes().size()).boxed().toList());
    others.removeAll(nodes);
    return others;
  }
}
