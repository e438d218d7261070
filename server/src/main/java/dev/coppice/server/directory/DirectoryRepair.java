package dev.coppice.server.directory;

import dev.coppice.protocol.cluster.CollectionRecord;
import dev.coppice.protocol.cluster.Fact;
import java.util.List;

/** What a repair reads from the log of a lost directory. */
public final class DirectoryRepair {
  private DirectoryRepair() {}

  /** Returns the changes of collections, aliases and fields in {@code commands}. */
  public static List<CollectionRecord> listRecords(List<byte[]> commands) {
    return commands.stream()
        .flatMap(command -> DirectoryUpdate.CODEC.decode(command).facts().stream())
        .filter(CollectionRecord.class::isInstance)
        .map(CollectionRecord.class::cast)
        .toList();
  }

  /** Returns the applied facts, which the map of the replica's node gets only from a leader. */
  public static List<Fact> listFacts(Directory directory) {
    return directory.map.createDelta(0).facts();
  }
}
