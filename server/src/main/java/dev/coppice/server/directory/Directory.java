package dev.coppice.server.directory;

import dev.coppice.index.PointStore;
import dev.coppice.protocol.cluster.Fact;
import dev.coppice.protocol.cluster.Fact.CacheSet;
import dev.coppice.protocol.cluster.Fact.NodeRecord;
import dev.coppice.protocol.cluster.Fact.Placement;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.protocol.cluster.NodeState;
import dev.coppice.protocol.codec.RecordCodec;
import dev.coppice.protocol.message.ClientMessage.OkReply;
import dev.coppice.protocol.message.MapMessage.MapDelta;
import dev.coppice.protocol.message.Message;
import dev.coppice.protocol.rpc.ClusterMap;
import dev.coppice.protocol.schema.Added;
import dev.coppice.protocol.status.ClusterStatus;
import dev.coppice.server.collection.ChangeVersions;
import dev.coppice.server.replica.StateMachine;
import dev.coppice.server.runtime.NodeContext;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The state machine of the directory. */
public final class Directory implements StateMachine {
  /** The stored form of the directory. */
  record Metadata(
      MapDelta map,
      long labelLimit,
      long[] drainingNodeIds,
      List<ClusterStatus.Event> events,
      ClusterStatus.Totals totals,
      @Added List<TicketTable.Ticket> tickets,
      @Added ChangeVersions.@Nullable Snapshot changeVersions) {}

  private static final RecordCodec<Metadata> METADATA_CODEC = RecordCodec.of(Metadata.class);
  private static final int MAX_EVENT_COUNT = 200;

  private final TicketTable tickets = new TicketTable();
  final ClusterMap map;
  final ChangeVersions changeVersions = new ChangeVersions();
  final Deque<ClusterStatus.Event> events = new ArrayDeque<>();
  long labelLimit = Ids.FIRST_LABEL + 1;
  long[] drainingNodeIds = new long[0];
  ClusterStatus.Totals totals = new ClusterStatus.Totals(0, 0, 0, 0);

  public Directory(NodeContext context, byte[] encodedMetadata) {
    map = new ClusterMap(context.map().getClusterId(), context.getSettings());
    if (encodedMetadata.length > 0) {
      Metadata metadata = METADATA_CODEC.decode(encodedMetadata);
      map.merge(metadata.map());
      labelLimit = metadata.labelLimit();
      drainingNodeIds = metadata.drainingNodeIds();
      events.addAll(metadata.events());
      totals = metadata.totals();
      tickets.restoreTickets(metadata.tickets());
      if (metadata.changeVersions() != null) {
        changeVersions.restoreSnapshot(metadata.changeVersions());
      }
    }
  }

  /** Returns the first entry of a directory that replaces a lost one. */
  public static byte[] createFirstCommand(List<Fact> facts, long minMapVersion, long labelLimit) {
    long[] drainingNodeIds =
        facts.stream()
            .filter(fact -> fact instanceof NodeRecord node && node.state() == NodeState.DRAINING)
            .mapToLong(fact -> ((NodeRecord) fact).nodeId())
            .toArray();
    return DirectoryUpdate.CODEC.encode(
        new DirectoryUpdate(
            facts, List.of(), labelLimit, drainingNodeIds, minMapVersion, 0, null, null));
  }

  @Override
  public Message apply(long index, byte[] command) {
    DirectoryUpdate update = DirectoryUpdate.CODEC.decode(command);
    if (update.ticket() != null) {
      return tickets.applyChange(update.ticket());
    }
    if (update.minMapVersion() > 0) {
      map.merge(
          new MapDelta(
              map.getClusterId(),
              map.getSettings(),
              update.minMapVersion(),
              List.of(),
              new long[0]));
    }
    boolean hasRetiredCell = false;
    events.addAll(update.events());
    for (Fact fact : update.facts()) {
      if (fact instanceof Placement placement
          && Ids.isCell(placement.groupId())
          && map.isNewer(placement)) {
        countChange(placement);
        map.publishFacts(List.of(placement));
        hasRetiredCell |= placement.isRetired();
      } else if (fact instanceof CacheSet cacheSet && map.isNewer(cacheSet)) {
        countChange(cacheSet);
      } else if (fact instanceof NodeRecord node && node.state() == NodeState.REPLACED) {
        tickets.removeTicket(node.nodeId());
      }
    }
    if (!update.facts().isEmpty() || update.changedKeyHashes() != null) {
      var facts = new ArrayList<>(update.facts());
      if (hasRetiredCell) {
        facts.addAll(map.summarizeRetiredCells());
      }
      map.publishFacts(facts);
    }
    if (update.changedKeyHashes() != null) {
      changeVersions.recordChange(update.changedKeyHashes(), map.getVersion());
    }
    map.enableFeatureLevel(update.enabledFeatureLevel());
    labelLimit = Math.max(labelLimit, update.labelLimit());
    drainingNodeIds = Objects.requireNonNullElse(update.drainingNodeIds(), drainingNodeIds);
    while (events.size() > MAX_EVENT_COUNT) {
      events.remove();
    }
    return new OkReply();
  }

  @Override
  public byte[] saveMetadata() {
    return METADATA_CODEC.encode(
        new Metadata(
            map.createDelta(0),
            labelLimit,
            drainingNodeIds,
            List.copyOf(events),
            totals,
            tickets.getTickets(),
            changeVersions.createSnapshot()));
  }

  @Override
  public List<PointStore> getStores() {
    return List.of();
  }

  @Override
  public boolean hasUnfinishedWork() {
    return false;
  }

  private void countChange(CacheSet cacheSet) {
    int changeCount =
        Math.abs(cacheSet.nodeIds().length - map.getCacheNodeIds(cacheSet.label()).length);
    totals =
        new ClusterStatus.Totals(
            totals.splitCount(),
            totals.mergeCount(),
            totals.moveCount(),
            totals.readReplicaChangeCount() + changeCount);
  }

  /** Counts outcomes, because a leader may decline an order. */
  private void countChange(Placement placement) {
    Placement old = map.getPlacement(placement.groupId());
    boolean isSplit = old == null && !Ids.isFirstCell(placement.groupId());
    long newVoterCount = 0;

    if (old != null && !placement.isRetired()) {
      newVoterCount =
          Arrays.stream(placement.voterNodeIds())
              .filter(id -> !LongArrayList.wrap(old.voterNodeIds()).contains(id))
              .count();
    }
    totals =
        new ClusterStatus.Totals(
            totals.splitCount() + (isSplit ? 1 : 0),
            totals.mergeCount() + (placement.isRetired() ? 1 : 0),
            totals.moveCount() + newVoterCount,
            totals.readReplicaChangeCount());
  }
}
