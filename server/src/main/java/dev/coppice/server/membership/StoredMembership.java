package dev.coppice.server.membership;

import dev.coppice.protocol.codec.RecordCodec;
import dev.coppice.server.persistence.WalRecord;
import dev.coppice.server.persistence.WalRecord.NodeCheckpoint;
import dev.coppice.server.storage.FileDisk;
import dev.coppice.server.storage.WriteAheadLog;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/**
 * Tells from a data directory whether its node belongs to a cluster. It changes and locks nothing.
 */
public final class StoredMembership {
  private static final RecordCodec<WalRecord> CODEC = RecordCodec.of(WalRecord.class);

  private StoredMembership() {}

  /**
   * Returns whether the node, running or not, is a member or waits to rejoin its cluster.
   *
   * @throws dev.coppice.server.storage.CorruptLogException if damage hides the answer
   */
  public static boolean hasCluster(Path dataDirectory) throws IOException {
    Path store = FileDisk.getStoreDirectory(dataDirectory);
    if (!Files.isDirectory(store)) {
      return false;
    }
    List<Path> files;
    try (Stream<Path> paths = Files.list(store)) {
      files = paths.sorted().toList();
    }
    for (Path file : files) {
      if (ClusterJoiner.isRejoinMarker(file.getFileName().toString()) || hasMemberRecord(file)) {
        return true;
      }
    }
    return false;
  }

  /** Until it has a cluster, a node logs nothing but checkpoints without a map. */
  private static boolean hasMemberRecord(Path file) throws IOException {
    return WriteAheadLog.hasRecord(
        file,
        payload ->
            !(CODEC.decode(payload) instanceof NodeCheckpoint checkpoint
                && checkpoint.map() == null));
  }
}
