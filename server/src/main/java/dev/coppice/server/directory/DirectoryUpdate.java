package dev.coppice.server.directory;

import dev.coppice.protocol.cluster.Fact;
import dev.coppice.protocol.codec.RecordCodec;
import dev.coppice.protocol.schema.Added;
import dev.coppice.protocol.status.ClusterStatus;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The one kind of entry in the directory's log.
 *
 * @param labelLimit labels below this value are reserved by the proposing leader or an earlier one
 * @param drainingNodeIds replaces the set of nodes that are being drained, unless null
 * @param minMapVersion in the first entry of a rebuilt directory, above every cached map version
 * @param enabledFeatureLevel a committed level that every node has stored, or 0
 * @param ticket the stop ticket to issue or redeem
 * @param changedKeyHashes unless null, the keys that get a new version in {@code ChangeVersions}
 */
record DirectoryUpdate(
    List<Fact> facts,
    List<ClusterStatus.Event> events,
    long labelLimit,
    long @Nullable [] drainingNodeIds,
    long minMapVersion,
    @Added int enabledFeatureLevel,
    @Added TicketTable.@Nullable Ticket ticket,
    @Added long @Nullable [] changedKeyHashes) {
  DirectoryUpdate(List<Fact> facts, long @Nullable [] changedKeyHashes) {
    this(facts, List.of(), 0, null, 0, 0, null, changedKeyHashes);
  }

  DirectoryUpdate(
      List<Fact> facts,
      List<ClusterStatus.Event> events,
      long labelLimit,
      long @Nullable [] drainingNodeIds) {
    this(facts, events, labelLimit, drainingNodeIds, 0, 0, null, null);
  }

  DirectoryUpdate(TicketTable.Ticket ticket) {
    this(List.of(), List.of(), 0, null, 0, 0, ticket, null);
  }

  static final RecordCodec<DirectoryUpdate> CODEC = RecordCodec.of(DirectoryUpdate.class);
}
