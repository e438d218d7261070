package dev.coppice.server.cell;

import dev.coppice.geometry.Division;
import dev.coppice.geometry.TreeNode;
import dev.coppice.index.InMemorySegmentStorage;
import dev.coppice.index.Row;
import dev.coppice.index.SegmentCatalog;
import dev.coppice.index.StoreOptions;
import dev.coppice.protocol.cluster.ClusterSettings;
import dev.coppice.protocol.cluster.CollectionSpec;
import dev.coppice.protocol.cluster.Fact.CacheSet;
import dev.coppice.protocol.cluster.Fact.NodeRecord;
import dev.coppice.protocol.cluster.Fact.Placement;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.protocol.cluster.NodeState;
import dev.coppice.protocol.message.Message;
import dev.coppice.protocol.net.NodeMemory;
import dev.coppice.protocol.rpc.ClusterMap;
import dev.coppice.protocol.rpc.GroupCaller;
import dev.coppice.protocol.rpc.MapSynchronizer;
import dev.coppice.protocol.rpc.Rpc;
import dev.coppice.protocol.runtime.Connection;
import dev.coppice.protocol.runtime.Envelope;
import dev.coppice.protocol.runtime.ManualScheduler;
import dev.coppice.protocol.runtime.Role;
import dev.coppice.protocol.runtime.Transport;
import dev.coppice.server.cell.CellCommand.Begin;
import dev.coppice.server.cell.CellCommand.Write;
import dev.coppice.server.message.PointChanges;
import dev.coppice.server.runtime.Counters;
import dev.coppice.server.runtime.NodeContext;
import dev.coppice.server.runtime.NodeTuning;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiFunction;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Cells of one-dimensional points on one node in virtual time, without Raft. The other nodes have
 * the ids 1 to 20 and answer through {@link #responder}.
 */
public final class CellFixture implements Transport {
  public static final int MAX_CELL_SIZE = 1000;
  public static final long DONOR = Ids.FIRST_LABEL;
  public static final Placement RECIPIENT =
      new Placement(DONOR + 1, 1, new long[] {4, 5, 6}, new long[0]);

  /** The leaves of negative and of positive points after {@link #beginSplit}. */
  static final long KEPT_LEAF = DONOR << 32;

  static final long MOVED_LEAF = KEPT_LEAF + 1;

  public final ManualScheduler scheduler = new ManualScheduler();
  public final NodeContext context;
  public final Cell donor;

  /** Returns the reply of a node id to a message. */
  public BiFunction<Long, Message, Message> responder = (_, message) -> message;

  final InMemorySegmentStorage files = new InMemorySegmentStorage();
  private final Map<String, Connection> connections = new HashMap<>();
  private @Nullable Listener listener;
  private long lastIndex;

  public CellFixture() {
    var map = new ClusterMap(1, new ClusterSettings(1, 1, MAX_CELL_SIZE, true));
    map.publishFacts(
        LongStream.rangeClosed(1, 20)
            .mapToObj(id -> new NodeRecord(id, 1, String.valueOf(id), "", "", NodeState.UP))
            .toList());
    var rpc = new Rpc(scheduler, this, "local");
    var synchronizer = new MapSynchronizer(rpc, map, List.of("1"));
    NodeTuning tuning = NodeTuning.createDefault();
    context =
        new NodeContext(
            0,
            scheduler,
            scheduler,
            rpc,
            map,
            synchronizer,
            new GroupCaller(rpc, map, synchronizer),
            new SegmentCatalog(files),
            new NodeTuning(
                tuning.raft(),
                new StoreOptions(16, 4096),
                tuning.walFileBytes(),
                tuning.minWalBytes(),
                tuning.chunkBytes(),
                tuning.scrubIntervalNanos(),
                tuning.writeMemoryBytes()),
            new Counters(),
            NodeMemory.createDefault());
    donor = createCell(DONOR);
  }

  /** Places the donor on the nodes 1 to 3, with learners on {@code learnerNodeIds}. */
  public void placeDonor(long... cacheNodeIds) {
    context
        .map()
        .publishFacts(
            List.of(
                new Placement(DONOR, 2, new long[] {1, 2, 3}, new long[0]),
                new CacheSet(DONOR, 1, cacheNodeIds)));
  }

  /** Inserts the points {@code firstId} to {@code lastId} into the donor's undivided leaf. */
  public void insertPoints(long firstId, long lastId) {
    apply(donor, new Write(List.of(), createInsertions(TreeNode.ROOT_ID, firstId, lastId)));
  }

  /** Returns insertions of version 1, whose one component is the id plus a half. */
  static PointChanges createInsertions(long leafId, long firstId, long lastId) {
    return new PointChanges(
        LongStream.rangeClosed(firstId, lastId)
            .mapToObj(
                id ->
                    new PointChanges.Insertion(
                        id, 1, leafId, new float[] {id + 0.5f}, Row.NO_PAYLOAD))
            .toList(),
        List.of());
  }

  Cell createCell(long label) {
    return new Cell(context, getCollection(), label, new byte[0], List.of(), _ -> {});
  }

  Message apply(Cell cell, CellCommand command) {
    return cell.apply(++lastIndex, command.encode());
  }

  /** Begins to hand the points with ids from 0 on to the recipient, and returns the handoff id. */
  long beginSplit() {
    var division = new Division.NearestCenter(new float[] {-1, 1}, 2);
    apply(
        donor,
        new Begin(
            donor.getRegions().epoch(),
            List.of(
                new TreeNode(TreeNode.ROOT_ID, 2, DONOR, division, KEPT_LEAF),
                TreeNode.createLeaf(KEPT_LEAF, DONOR),
                TreeNode.createLeaf(MOVED_LEAF, DONOR)),
            new long[] {MOVED_LEAF},
            RECIPIENT,
            List.of()));
    return lastIndex;
  }

  @Override
  public void setListener(Listener listener) {
    this.listener = listener;
  }

  @Override
  public Connection getConnection(String address) {
    return connections.computeIfAbsent(
        address, _ -> new ScriptedConnection(Long.parseLong(address)));
  }

  private final class ScriptedConnection implements Connection {
    private final long nodeId;

    ScriptedConnection(long nodeId) {
      this.nodeId = nodeId;
    }

    @Override
    public void send(Envelope envelope) {
      var reply =
          new Envelope(
              envelope.requestId(), true, 0, 0, responder.apply(nodeId, envelope.message()));
      scheduler.defer(() -> Objects.requireNonNull(listener).onEnvelope(this, reply));
    }

    @Override
    public Role getRole() {
      return Role.NODE;
    }
  }

  public CollectionSpec getCollection() {
    return context.getSettings().getDefaultCollection();
  }
}
