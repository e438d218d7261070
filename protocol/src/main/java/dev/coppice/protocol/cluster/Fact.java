package dev.coppice.protocol.cluster;

import dev.coppice.geometry.TreeNode;
import dev.coppice.protocol.schema.Added;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.Arrays;
import java.util.BitSet;
import java.util.stream.LongStream;

/**
 * One record of the cluster map. Each key has a single writer at a time, so copies merge by keeping
 * the record with the highest version.
 */
public sealed interface Fact
    permits Fact.NodeRecord,
        Fact.Placement,
        Fact.RetiredCells,
        Fact.TreeFact,
        Fact.Recovery,
        Fact.CacheSet,
        CollectionRecord,
        ForgottenCollections {
  /**
   * A node. The directory writes its state, and the node itself the rest; see {@code
   * NodeAnnouncer}.
   *
   * @param machineId equal for the nodes of one machine; empty if unknown
   * @param featureLevel the {@link FeatureLevel} of the node's release
   */
  record NodeRecord(
      long nodeId,
      long version,
      String address,
      String httpUrl,
      String zone,
      NodeState state,
      String machineId,
      int featureLevel)
      implements Fact {
    /** Creates the record of a node of this release whose machine is unknown. */
    public NodeRecord(
        long nodeId, long version, String address, String httpUrl, String zone, NodeState state) {
      this(nodeId, version, address, httpUrl, zone, state, "", FeatureLevel.CURRENT);
    }

    public NodeRecord withState(NodeState newState) {
      return withVersion(version + 1, newState);
    }

    /** Returns the final record of a node that was absent during a repair. */
    public NodeRecord createEvicted() {
      return withVersion(Long.MAX_VALUE, NodeState.REPLACED);
    }

    /** Returns whether the node must set its data aside, and rejoin with a new id. */
    public boolean isEvicted() {
      return version == Long.MAX_VALUE;
    }

    public NodeRecord withVersion(long newVersion, NodeState newState) {
      return new NodeRecord(
          nodeId, newVersion, address, httpUrl, zone, newState, machineId, featureLevel);
    }
  }

  /**
   * The nodes that hold a group. The group's log writes it. A retired cell has no voters.
   *
   * @param demotedNodeIds the part of {@code voterNodeIds} that counts in no quorum until it
   *     returns
   */
  record Placement(
      long groupId, long version, long[] voterNodeIds, long[] learnerNodeIds, long[] demotedNodeIds)
      implements Fact {
    public Placement(long groupId, long version, long[] voterNodeIds, long[] learnerNodeIds) {
      this(groupId, version, voterNodeIds, learnerNodeIds, new long[0]);
    }

    public static Placement createRetired(long groupId) {
      return new Placement(groupId, Long.MAX_VALUE, new long[0], new long[0]);
    }

    public boolean hasNode(long nodeId) {
      return LongArrayList.wrap(voterNodeIds).contains(nodeId)
          || LongArrayList.wrap(learnerNodeIds).contains(nodeId);
    }

    /** Returns the voters that are not demoted. */
    public long[] getActiveVoterNodeIds() {
      return demotedNodeIds.length == 0
          ? voterNodeIds
          : Arrays.stream(voterNodeIds)
              .filter(nodeId -> !LongArrayList.wrap(demotedNodeIds).contains(nodeId))
              .toArray();
    }

    public boolean isRetired() {
      return version == Long.MAX_VALUE;
    }
  }

  /**
   * The retired cells among {@value #BLOCK_SIZE} consecutive labels, which replace their
   * placements. A cell cannot be forgotten altogether, because a node that was absent for any time
   * could bring its old placement back. The directory writes it, and copies merge by union.
   *
   * @param words one bit per label, as {@link BitSet#toLongArray} returns them
   */
  record RetiredCells(long blockIndex, long[] words) implements Fact {
    public static final int BLOCK_SIZE = 1024;

    /** Returns the record that lists only {@code label}. */
    public static RetiredCells of(long label) {
      var bits = new BitSet();
      bits.set((int) (label % BLOCK_SIZE));
      return new RetiredCells(label / BLOCK_SIZE, bits.toLongArray());
    }

    /** {@code label} must lie in this block. */
    public boolean contains(long label) {
      return BitSet.valueOf(words).get((int) (label % BLOCK_SIZE));
    }

    public LongStream streamLabels() {
      return BitSet.valueOf(words).stream().mapToLong(index -> blockIndex * BLOCK_SIZE + index);
    }

    public int getCount() {
      return BitSet.valueOf(words).cardinality();
    }

    public RetiredCells unite(RetiredCells other) {
      BitSet bits = BitSet.valueOf(words);
      bits.or(BitSet.valueOf(other.words));
      return new RetiredCells(blockIndex, bits.toLongArray());
    }
  }

  /**
   * The nodes that keep a cache of a cell: a copy outside its Raft group. The directory writes it.
   *
   * @param nodeIds in the order of the trees through which they copy the cell and pull its entries
   * @param readyNodeIds the part of {@code nodeIds} that has reported a copy which answers scans
   */
  @Added
  record CacheSet(long label, long version, long[] nodeIds, long[] readyNodeIds) implements Fact {
    /**
     * With this many ready caches, callers do not use the voters. Those then have time for the
     * copies, probes and writes on which all caches depend.
     */
    public static final int MIN_COUNT_FOR_IDLE_VOTERS = 8;

    /** The caches that pull from one relay, or from one follower if the set has no relays. */
    public static final int FAN_OUT = 12;

    /** The size at which each follower feeds {@link #FAN_OUT} relays. */
    public static final int MAX_COUNT = countDirectCaches(FAN_OUT) * (FAN_OUT + 1);

    public CacheSet(long label, long version, long[] nodeIds) {
      this(label, version, nodeIds, new long[0]);
    }

    /** Returns whether a set is too large for all of its caches to pull from the followers. */
    public static boolean hasRelays(int cacheCount, int fanOut) {
      return cacheCount > countDirectCaches(fanOut);
    }

    /** Returns how many caches the followers can feed. */
    public static int countDirectCaches(int fanOut) {
      return (ClusterSettings.CELL_VOTER_COUNT - 1) * fanOut;
    }

    /**
     * Returns whether the cache at {@code index} is a relay. Its children follow it in the set, so
     * caches that are appended get new relays, and their start does not delay the others' pulls.
     */
    public static boolean isRelay(int index, int cacheCount, int fanOut) {
      return hasRelays(cacheCount, fanOut) && index % (fanOut + 1) == 0;
    }

    /**
     * Returns those of {@code candidateIds} that callers should use. Relays get no queries, whose
     * delays they would pass on to all their children.
     */
    public long[] excludeRelays(long[] candidateIds) {
      var relayIds = new LongOpenHashSet();
      for (int index = 0; index < nodeIds.length; index++) {
        if (isRelay(index, nodeIds.length, FAN_OUT)) {
          relayIds.add(nodeIds[index]);
        }
      }
      return Arrays.stream(candidateIds).filter(nodeId -> !relayIds.contains(nodeId)).toArray();
    }
  }

  /** A node of a routing tree. The log of the cell that owns its region writes it. */
  sealed interface TreeFact extends Fact {
    static TreeFact create(int collectionId, TreeNode node) {
      return collectionId == CollectionSpec.DEFAULT_ID
          ? new Region(node)
          : new CollectionRegion(collectionId, node);
    }

    int collectionId();

    TreeNode node();
  }

  /** A node of the default collection's tree. */
  record Region(TreeNode node) implements TreeFact {
    @Override
    public int collectionId() {
      return CollectionSpec.DEFAULT_ID;
    }
  }

  /** A node of another collection's tree, which a client of release 0.6.0 skips. */
  @Added
  record CollectionRegion(int collectionId, TreeNode node) implements TreeFact {}

  /**
   * The state of the latest repair of lost groups. Its coordinator writes it.
   *
   * @param groupIds the groups that are being rebuilt; no handoff begins unless it is empty
   * @param readOnlyGroupIds the ID shards that have recently lost their client sessions; none at
   *     feature level 5
   * @param memberNodeIds unless empty, the nodes that took part; all earlier others are evicted
   * @param unreconciledLabels the cells that answer no scan, because they were filled from
   *     survivors and may hold rows that other cells have superseded
   */
  record Recovery(
      long version,
      long[] groupIds,
      long[] readOnlyGroupIds,
      @Added long[] memberNodeIds,
      @Added long[] unreconciledLabels)
      implements Fact {
    public static final Recovery NONE = new Recovery(0, new long[0], new long[0]);

    /** The low bits of {@code version}, which count the steps of one run. */
    public static final int STEP_BITS = 8;

    public Recovery(long version, long[] groupIds, long[] readOnlyGroupIds) {
      this(version, groupIds, readOnlyGroupIds, new long[0], new long[0]);
    }

    /** Identifies the repair. Unlike the version, it stays the same throughout its steps. */
    public long getRunId() {
      return version >>> STEP_BITS;
    }

    public boolean isRunning() {
      return groupIds.length > 0;
    }

    public boolean isRebuilding(long groupId) {
      return LongArrayList.wrap(groupIds).contains(groupId);
    }

    public boolean isUnreconciled(long label) {
      return unreconciledLabels.length > 0
          && LongArrayList.wrap(unreconciledLabels).contains(label);
    }
  }
}
