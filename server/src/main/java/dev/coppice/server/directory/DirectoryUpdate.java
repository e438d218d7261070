package dev.coppice.server.directory;

import dev.coppice.protocol.cluster.Fact;
import dev.coppice.protocol.codec.RecordCodec;
import dev.coppice.protocol.status.ClusterStatus;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The one kind of entry in the directory's log.
 *
 * @param labelLimit labels below this value are reserved by the proposing leader or an earlier one
 * @param drainingNodeIds replaces the set of nodes that are being drained, unless null
 */
record DirectoryUpdate(
    List<Fact> facts,
    List<ClusterStatus.Event> events,
    long labelLimit,
    long @Nullable [] drainingNodeIds) {
  static final RecordCodec<DirectoryUpdate> CODEC = RecordCodec.of(DirectoryUpdate.class);
}
