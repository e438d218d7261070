package dev.coppice.protocol.rpc;

import static java.util.Objects.requireNonNull;

import dev.coppice.geometry.TreeNode;
import dev.coppice.geometry.routing.RoutingTree;
import dev.coppice.protocol.cluster.ClusterHistory;
import dev.coppice.protocol.cluster.ClusterSettings;
import dev.coppice.protocol.cluster.CollectionRecord;
import dev.coppice.protocol.cluster.CollectionSpec;
import dev.coppice.protocol.cluster.CollectionTable;
import dev.coppice.protocol.cluster.Fact;
import dev.coppice.protocol.cluster.Fact.CacheSet;
import dev.coppice.protocol.cluster.Fact.NodeRecord;
import dev.coppice.protocol.cluster.Fact.Placement;
import dev.coppice.protocol.cluster.Fact.Recovery;
import dev.coppice.protocol.cluster.Fact.RetiredCells;
import dev.coppice.protocol.cluster.Fact.TreeFact;
import dev.coppice.protocol.cluster.FeatureLevel;
import dev.coppice.protocol.cluster.ForgottenCollections;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.protocol.cluster.NodeState;
import dev.coppice.protocol.cluster.Stripes;
import dev.coppice.protocol.message.MapMessage.MapDelta;
import dev.coppice.protocol.message.MapMessage.MapPage;
import dev.coppice.protocol.message.MapMessage.MapPageRequest;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.IntToLongFunction;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One process's copy of the cluster map. A stale copy is slow, never wrong: a cell's log is the
 * only authority on what it owns.
 *
 * <p>The map holds every fact that the directory published up to {@link #getVersion}, or a newer
 * one. It also holds facts that it learned from groups and peers before the directory published
 * them, and passes those on, so that routing stays current while the directory is down.
 */
public final class ClusterMap {
  private static final long UNPUBLISHED = 0;
  private static final long[] NO_NODE_IDS = {};

  /** The type of a fact. */
  public enum Kind {
    NODE,
    COLLECTION,
    PLACEMENT,
    REGION,
    RECOVERY,
    RETIRED_CELLS,
    CACHE_SET,
    FORGOTTEN_COLLECTIONS
  }

  /** Identifies the subject of a fact. Only a region has a {@code collectionId} other than 0. */
  public record Key(Kind kind, long id, int collectionId) {
    Key(Kind kind, long id) {
      this(kind, id, 0);
    }
  }

  private final long clusterId;
  private final ClusterSettings settings;
  private final CollectionTable collections;

  private final Long2ObjectMap<NodeRecord> nodes = new Long2ObjectLinkedOpenHashMap<>();
  private final Long2ObjectMap<Placement> placements = new Long2ObjectLinkedOpenHashMap<>();
  private final Long2ObjectMap<RetiredCells> retiredCellsByBlockIndex =
      new Long2ObjectLinkedOpenHashMap<>();
  private final Long2ObjectMap<CacheSet> cacheSets = new Long2ObjectLinkedOpenHashMap<>();
  private final LongArrayList nodeIds = new LongArrayList();
  private Stripes stripes = new Stripes();

  /** For an unpublished fact, the negated {@link #mergeCount} at which this map learned it. */
  private final Map<Key, Long> publishedVersions = new HashMap<>();

  private final NavigableMap<Long, Set<Key>> keysByPublishedVersion = new TreeMap<>();
  private Consumer<List<Fact>> changeListener = _ -> {};
  private Runnable mergeListener = () -> {};
  private @Nullable NodeRecord localNode;
  private @Nullable MapPageRequest nextPageRequest;

  private ClusterHistory history = ClusterHistory.INITIAL;
  private volatile Recovery recovery = Recovery.NONE;
  private long version;

  private long mergeCount;
  private int committedFeatureLevel;
  private volatile int enabledFeatureLevel;

  public ClusterMap(long clusterId, ClusterSettings settings) {
    this.clusterId = clusterId;
    this.settings = settings;
    collections =
        new CollectionTable(
            settings,
            (collectionId, nodeId) -> removeKey(new Key(Kind.REGION, nodeId, collectionId)));
  }

  /** Returns the map that a complete delta describes, or an incomplete one for a summary. */
  public static ClusterMap create(MapDelta delta) {
    var map = new ClusterMap(delta.clusterId(), delta.settings());
    map.history = delta.getHistory();
    map.merge(delta);
    if (delta.version() == MapDelta.SUMMARY_VERSION) {
      map.nextPageRequest = MapPageRequest.FIRST;
    }
    return map;
  }

  /** Returns a map that is incomplete until the pages after {@code firstPage} are merged. */
  public static ClusterMap create(MapPage firstPage) {
    ClusterMap map = create(firstPage.delta());
    map.nextPageRequest = firstPage.nextRequest();
    return map;
  }

  /** Returns the request for the first page that this map lacks, or null if it is complete. */
  public @Nullable MapPageRequest getNextPageRequest() {
    return nextPageRequest;
  }

  public void mergePage(MapPage page) {
    merge(page.delta());
    nextPageRequest = page.nextRequest();
  }

  /**
   * Replaces all facts by those of {@code firstPage}, and takes its history. Facts of an ancestor
   * can have higher versions, if the repair has lost them, so a merge would keep them forever.
   */
  public void replaceFacts(MapPage firstPage) {
    nodes.clear();
    nodeIds.clear();
    placements.clear();
    stripes = new Stripes();
    cacheSets.clear();
    retiredCellsByBlockIndex.clear();
    publishedVersions.clear();
    keysByPublishedVersion.clear();
    collections.clear();
    recovery = Recovery.NONE;
    version = 0;
    history = firstPage.delta().getHistory();
    mergePage(firstPage);
  }

  public ClusterHistory getHistory() {
    return history;
  }

  /**
   * Keeps the facts, as a node does that takes part in an eviction. No merge changes the history.
   */
  public void setHistory(ClusterHistory newHistory) {
    history = newHistory;
    mergeListener.run();
  }

  /** Returns whether {@code delta} is of the cluster and the history of this map. */
  public boolean canMerge(MapDelta delta) {
    return delta.clusterId() == clusterId && delta.getHistory().getId() == history.getId();
  }

  public long getClusterId() {
    return clusterId;
  }

  public ClusterSettings getSettings() {
    return settings;
  }

  public long getVersion() {
    return version;
  }

  /** Returns the collections, which the caller must not modify. */
  public CollectionTable getCollections() {
    return collections;
  }

  /** Returns the collection of a cell or an ID shard. The map must have had its record. */
  public CollectionSpec getCollectionOf(long groupId) {
    return collections.getRecord(Ids.getCollectionId(groupId)).spec();
  }

  /** See {@link CollectionTable#getTree}. */
  public RoutingTree getTree(int collectionId) {
    return collections.getTree(collectionId);
  }

  /** Returns the tree of the collection of a cell or an ID shard. */
  public RoutingTree getTreeOf(long groupId) {
    return collections.getTree(Ids.getCollectionId(groupId));
  }

  /** Returns a number that changes whenever the tree does. */
  public long getTreeChangeCount(int collectionId) {
    return collections.getTreeChangeCount(collectionId);
  }

  public @Nullable NodeRecord getNode(long nodeId) {
    return nodes.get(nodeId);
  }

  public Collection<NodeRecord> getNodes() {
    return Collections.unmodifiableCollection(nodes.values());
  }

  public @Nullable NodeRecord chooseRandomNode(RandomGenerator random) {
    return nodeIds.isEmpty() ? null : nodes.get(nodeIds.getLong(random.nextInt(nodeIds.size())));
  }

  /** Returns the node's address, or null if the node is unknown or has been replaced. */
  public @Nullable String getAddress(long nodeId) {
    NodeRecord node = nodes.get(nodeId);
    if (node == null || node.state() == NodeState.REPLACED) {
      return null;
    }
    return localNode != null && localNode.nodeId() == nodeId ? localNode.address() : node.address();
  }

  /**
   * Names the node that holds this map. After a restart at another address it must reach its own
   * replicas, which may include the directory leader, before the directory can record the change.
   */
  public void setLocalNode(NodeRecord localNode) {
    this.localNode = localNode;
  }

  public @Nullable Placement getPlacement(long groupId) {
    Placement placement = placements.get(groupId);
    if (placement != null) {
      return placement;
    }
    if (collections.isDeleted(Ids.getCollectionId(groupId))) {
      return Placement.createRetired(groupId);
    }
    if (!Ids.isCell(groupId)) {
      return null;
    }
    RetiredCells block = retiredCellsByBlockIndex.get(groupId / RetiredCells.BLOCK_SIZE);
    return block != null && block.contains(groupId) ? Placement.createRetired(groupId) : null;
  }

  /** Returns the node of the cell's {@linkplain Stripes striped} voter, or 0 if it has none. */
  public long findStripedNodeId(long label) {
    return stripes.findStripedNodeId(placements.get(label));
  }

  /** Returns the nodes that should have a cache of the cell. The caller must not modify them. */
  public long[] getCacheNodeIds(long label) {
    CacheSet cacheSet = cacheSets.get(label);
    return cacheSet == null ? NO_NODE_IDS : cacheSet.nodeIds();
  }

  /** Returns a number that grows whenever the placement or the cache set of the cell changes. */
  public long getCopiesVersion(long label) {
    Placement placement = getPlacement(label);
    CacheSet cacheSet = cacheSets.get(label);
    return (placement == null ? 0 : placement.version())
        + (cacheSet == null ? 0 : cacheSet.version());
  }

  public @Nullable CacheSet getCacheSet(long label) {
    return cacheSets.get(label);
  }

  /** Returns the cache sets, the emptied ones included. That of a retired cell is removed. */
  public Collection<CacheSet> getCacheSets() {
    return Collections.unmodifiableCollection(cacheSets.values());
  }

  public Collection<RetiredCells> getRetiredCells() {
    return retiredCellsByBlockIndex.values();
  }

  /** Returns the facts that replace the placements of retired cells, once they are published. */
  public List<RetiredCells> summarizeRetiredCells() {
    Map<Long, RetiredCells> blocks = new TreeMap<>();
    placements.values().stream()
        .filter(placement -> placement.isRetired() && Ids.isCell(placement.groupId()))
        .map(placement -> RetiredCells.of(placement.groupId()))
        .forEach(block -> blocks.merge(block.blockIndex(), block, RetiredCells::unite));
    return List.copyOf(blocks.values());
  }

  /** Returns all placements, those of cells that have just retired included. */
  public Collection<Placement> getPlacements() {
    return placements.values();
  }

  public List<Placement> getActivePlacements() {
    return placements.values().stream().filter(placement -> !placement.isRetired()).toList();
  }

  public Recovery getRecovery() {
    return recovery;
  }

  /** Sets the listener that receives the facts that changed the map. */
  public void setChangeListener(Consumer<List<Fact>> changeListener) {
    this.changeListener = changeListener;
  }

  /** Sets the listener that runs after each merge, even one that only advances the version. */
  public void setMergeListener(Runnable mergeListener) {
    this.mergeListener = mergeListener;
  }

  /** Merges the reply to a request for the facts since this map's version, or an earlier one. */
  public void merge(MapDelta delta) {
    if (delta.clusterId() != clusterId) {
      throw new IllegalArgumentException(
          "delta has clusterId=%x, expected %x".formatted(delta.clusterId(), clusterId));
    }
    version = Math.max(version, delta.version());
    committedFeatureLevel = Math.max(committedFeatureLevel, delta.committedFeatureLevel());
    enableFeatureLevel(delta.enabledFeatureLevel());
    mergeFacts(delta.facts(), index -> delta.publishedVersions()[index]);
  }

  /** Merges facts that the directory may not have published. A region comes with its ancestors. */
  public void learnFacts(List<? extends Fact> facts) {
    mergeFacts(facts, _ -> UNPUBLISHED);
  }

  /** Merges facts under the next version. Only the directory's own map does this. */
  public void publishFacts(List<? extends Fact> facts) {
    long newVersion = ++version;
    var successorIdsByCollectionId = new TreeMap<Integer, Long>();
    for (Fact fact : facts) {
      if (fact instanceof TreeFact region
          && region.node().id() == TreeNode.ROOT_ID
          && getFact(getKey(fact)) instanceof TreeFact root
          && root.node().hasSuccessor()) {
        successorIdsByCollectionId.put(region.collectionId(), root.node().successorId());
      }
    }
    mergeFacts(facts, _ -> newVersion);
    successorIdsByCollectionId.forEach(
        (collectionId, successorId) -> {
          // A client of release 0.6.0 has ignored the new tree until it has replaced the old one.
          if (getTree(collectionId).getSuccessorId() != successorId) {
            getTree(collectionId)
                .getNodes()
                .forEach(
                    node -> recordPublication(TreeFact.create(collectionId, node), newVersion));
          }
        });
    commitFeatureLevel();
  }

  /** Makes the level of the nodes final. Only the directory and a cluster's founder do this. */
  public void commitFeatureLevel() {
    int level = FeatureLevel.getClusterLevel(nodes.values());
    // The replay of an older directory's log commits no level, as its release did not.
    if (level >= FeatureLevel.FIRST_COMMITTED) {
      committedFeatureLevel = Math.max(committedFeatureLevel, level);
    }
  }

  /** Returns the highest level that this map knows to be committed, or 0. */
  public int getCommittedFeatureLevel() {
    return committedFeatureLevel;
  }

  /** Records that every node has stored {@code level}, so that none can run an earlier release. */
  public void enableFeatureLevel(int level) {
    enabledFeatureLevel = Math.max(enabledFeatureLevel, level);
  }

  /** Returns the highest level that every node is known to have stored, or 0. */
  public int getEnabledFeatureLevel() {
    return enabledFeatureLevel;
  }

  /**
   * Returns the level whose behaviors may be used. The records alone do not decide it, because they
   * may be of different times, and so show a level that the nodes never had together. No record
   * lowers an enabled level, on which other nodes and callers already rely. It is at least {@link
   * FeatureLevel#MIN_SUPPORTED}, because older nodes are refused.
   */
  public int getFeatureLevel() {
    return Math.max(enabledFeatureLevel, FeatureLevel.MIN_SUPPORTED);
  }

  /**
   * Returns the addresses of the nodes that an unfinished upgrade waits for: those of an earlier
   * release, and those that are down and so may not have stored the new level.
   */
  public List<String> findUpgradeBlockers() {
    List<NodeRecord> members =
        nodes.values().stream().filter(node -> node.state() != NodeState.REPLACED).toList();
    int maxLevel = members.stream().mapToInt(NodeRecord::featureLevel).max().orElse(0);
    if (getFeatureLevel() >= maxLevel) {
      return List.of();
    }
    return members.stream()
        .filter(node -> node.featureLevel() < maxLevel || node.state() == NodeState.DOWN)
        .map(NodeRecord::address)
        .sorted()
        .toList();
  }

  /** Returns whether {@code fact} is newer than the record that the map holds for its key. */
  public boolean isNewer(Fact fact) {
    if (collections.isDeleted(getCollectionId(fact))) {
      return false;
    }
    if (fact instanceof CacheSet cacheSet && isRetired(cacheSet.label())) {
      return false;
    }
    Fact current = getFact(getKey(fact));
    return current == null || getFactVersion(uniteWithCurrent(fact)) > getFactVersion(current);
  }

  /** Returns whether the directory has published the record that the map holds for this key. */
  public boolean isPublished(Fact fact) {
    return publishedVersions.getOrDefault(getKey(fact), UNPUBLISHED) > UNPUBLISHED;
  }

  public List<Fact> getUnpublishedFacts() {
    return createDelta(Long.MAX_VALUE).facts();
  }

  /** Returns what a map at {@code sinceVersion} may lack. */
  public MapDelta createDelta(long sinceVersion) {
    return createDelta(sinceVersion, 0);
  }

  public long getMergeCount() {
    return mergeCount;
  }

  /** The same for a map that also has what this one held at {@code sinceMergeCount}. */
  public MapDelta createDelta(long sinceVersion, long sinceMergeCount) {
    return createDelta(streamFacts(sinceVersion, sinceMergeCount).toList(), version);
  }

  /** Returns the facts of that delta lazily. */
  public Stream<Fact> streamFacts(long sinceVersion, long sinceMergeCount) {
    return Stream.concat(
            keysByPublishedVersion
                .tailMap(Math.max(sinceVersion, UNPUBLISHED), false)
                .values()
                .stream(),
            keysByPublishedVersion
                .headMap(-Math.max(0, sinceMergeCount), false)
                .reversed()
                .values()
                .stream())
        .flatMap(Set::stream)
        .map(key -> requireNonNull(getFact(key)));
  }

  /** Returns a delta of {@code facts}, which this map holds, that claims {@code deltaVersion}. */
  public MapDelta createDelta(List<Fact> facts, long deltaVersion) {
    long[] versions = new long[facts.size()];
    Arrays.setAll(
        versions,
        index ->
            Math.max(UNPUBLISHED, requireNonNull(publishedVersions.get(getKey(facts.get(index))))));
    return createDelta(facts, versions, deltaVersion);
  }

  /** The same for facts that this map once held. An outdated one counts as unpublished. */
  public MapDelta createDeltaOfEarlierFacts(List<Fact> facts, long deltaVersion) {
    long[] versions = new long[facts.size()];
    for (int index = 0; index < versions.length; index++) {
      Key key = getKey(facts.get(index));
      Fact current = getFact(key);
      if (current != null && getFactVersion(current) == getFactVersion(facts.get(index))) {
        versions[index] = Math.max(UNPUBLISHED, publishedVersions.getOrDefault(key, UNPUBLISHED));
      }
    }
    return createDelta(facts, versions, deltaVersion);
  }

  private MapDelta createDelta(List<Fact> facts, long[] versions, long deltaVersion) {
    return new MapDelta(
        clusterId,
        settings,
        deltaVersion,
        facts,
        versions,
        committedFeatureLevel,
        enabledFeatureLevel,
        history.evictions());
  }

  /** Returns the collection with whose deletion the fact ends, or else the default one. */
  private static int getCollectionId(Fact fact) {
    return switch (fact) {
      case Placement placement -> Ids.getCollectionId(placement.groupId());
      case RetiredCells block -> Ids.getCollectionId(block.blockIndex() * RetiredCells.BLOCK_SIZE);
      case TreeFact region -> region.collectionId();
      case CollectionRecord record -> record.getId();
      case CacheSet caches -> Ids.getCollectionId(caches.label());
      case NodeRecord _, Recovery _, ForgottenCollections _ -> CollectionSpec.DEFAULT_ID;
    };
  }

  /** Returns the record that the map then holds. */
  private CollectionRecord addCollection(CollectionRecord received) {
    CollectionRecord previous = collections.findRecord(received.getId());
    // Running work needs the settings, which the placeholder of a forgotten collection lacks.
    CollectionRecord record =
        previous != null && received.names().isEmpty()
            ? previous.createTombstone(received.version())
            : received;
    collections.putRecord(record);
    return record;
  }

  /** Returns the new records of the collections of whose deletion this map had not heard. */
  private List<CollectionRecord> forgetCollections(ForgottenCollections forgotten) {
    List<CollectionRecord> records =
        collections.streamRecords().filter(record -> forgotten.contains(record.getId())).toList();
    records.forEach(record -> removeKey(getKey(record)));
    collections.forgetCollections(forgotten);
    List<CollectionRecord> tombstones =
        records.stream()
            .filter(record -> !record.isDeleted())
            .map(record -> record.createTombstone(forgotten.version()))
            .toList();
    tombstones.forEach(collections::putRecord);
    return tombstones;
  }

  /** Removes the placements, retired cells and cache sets of all deleted collections. */
  private void removeDeletedGroups() {
    List<Fact> obsoleteFacts =
        Stream.of(placements, retiredCellsByBlockIndex, cacheSets)
            .<Fact>flatMap(facts -> facts.values().stream())
            .filter(fact -> collections.isDeleted(getCollectionId(fact)))
            .toList();
    for (Fact fact : obsoleteFacts) {
      Key key = getKey(fact);
      switch (fact) {
        case Placement _ -> removePlacement(key.id());
        case CacheSet _ -> cacheSets.remove(key.id());
        default -> retiredCellsByBlockIndex.remove(key.id());
      }
      removeKey(key);
    }
  }

  private void removePlacement(long groupId) {
    stripes.replacePlacement(placements.remove(groupId), null);
    removeKey(new Key(Kind.PLACEMENT, groupId));
  }

  private Fact uniteWithCurrent(Fact fact) {
    return fact instanceof RetiredCells block
        ? block.unite(retiredCellsByBlockIndex.getOrDefault(block.blockIndex(), block))
        : fact;
  }

  private void addRetiredCells(RetiredCells block) {
    retiredCellsByBlockIndex.put(block.blockIndex(), block);
    block.streamLabels().forEach(this::removePlacement);
    block.streamLabels().forEach(this::removeCacheSet);
  }

  boolean isRetired(long groupId) {
    Placement placement = getPlacement(groupId);
    return placement != null && placement.isRetired();
  }

  private void removeCacheSet(long label) {
    cacheSets.remove(label);
    removeKey(new Key(Kind.CACHE_SET, label));
  }

  private void mergeFacts(List<? extends Fact> facts, IntToLongFunction getPublishedVersion) {
    mergeCount++;
    var changedFacts = new ArrayList<Fact>();
    boolean hasDeletion = false;
    var nodesByCollectionId = new LinkedHashMap<Integer, List<TreeNode>>();
    for (Fact fact : facts) {
      if (fact instanceof TreeFact region) {
        nodesByCollectionId
            .computeIfAbsent(region.collectionId(), _ -> new ArrayList<>())
            .add(region.node());
      } else if (isNewer(fact)) {
        changedFacts.add(fact);
        if (fact instanceof Placement placement) {
          stripes.replacePlacement(placements.put(placement.groupId(), placement), placement);
          if (placement.isRetired()) {
            removeCacheSet(placement.groupId());
          }
        } else if (fact instanceof CacheSet cacheSet) {
          cacheSets.put(cacheSet.label(), cacheSet);
        } else if (uniteWithCurrent(fact) instanceof RetiredCells block) {
          addRetiredCells(block);
        } else if (fact instanceof CollectionRecord record) {
          changedFacts.set(changedFacts.size() - 1, addCollection(record));
          hasDeletion |= record.isDeleted();
        } else if (fact instanceof ForgottenCollections forgotten) {
          changedFacts.addAll(forgetCollections(forgotten));
          hasDeletion = true;
        } else if (fact instanceof Recovery newRecovery) {
          recovery = newRecovery;
        } else if (fact instanceof NodeRecord node && nodes.put(node.nodeId(), node) == null) {
          nodeIds.add(node.nodeId());
        }
      }
    }
    if (hasDeletion) {
      removeDeletedGroups();
    }
    nodesByCollectionId.forEach(
        (collectionId, treeNodes) ->
            collections
                .mergeNodes(collectionId, treeNodes)
                .forEach(node -> changedFacts.add(TreeFact.create(collectionId, node))));
    changedFacts.forEach(fact -> removeKey(getKey(fact)));
    for (int index = 0; index < facts.size(); index++) {
      recordPublication(uniteWithCurrent(facts.get(index)), getPublishedVersion.applyAsLong(index));
    }
    mergeListener.run();
    if (!changedFacts.isEmpty()) {
      changeListener.accept(changedFacts);
    }
  }

  private void recordPublication(Fact fact, long publishedVersion) {
    Key key = getKey(fact);
    Fact current = getFact(key);
    if (current == null
        || getFactVersion(current) != getFactVersion(fact)
        || (key.kind() == Kind.PLACEMENT && !placements.containsKey(key.id()))
        || collections.getForgotten().contains(getCollectionId(fact))) {
      return;
    }
    Long previous = publishedVersions.get(key);
    if (previous == null
        || (publishedVersion > Math.max(previous, UNPUBLISHED)
            && (previous < UNPUBLISHED || key.kind() == Kind.REGION))) {
      removeKey(key);
      long index = publishedVersion > UNPUBLISHED ? publishedVersion : -mergeCount;
      publishedVersions.put(key, index);
      keysByPublishedVersion.computeIfAbsent(index, _ -> new LinkedHashSet<>()).add(key);
    }
  }

  private void removeKey(Key key) {
    Long publishedVersion = publishedVersions.remove(key);
    if (publishedVersion != null) {
      Set<Key> keys = requireNonNull(keysByPublishedVersion.get(publishedVersion));
      keys.remove(key);
      if (keys.isEmpty()) {
        keysByPublishedVersion.remove(publishedVersion);
      }
    }
  }

  private @Nullable Fact getFact(Key key) {
    return switch (key.kind()) {
      case NODE -> nodes.get(key.id());
      case PLACEMENT -> getPlacement(key.id());
      case RETIRED_CELLS -> retiredCellsByBlockIndex.get(key.id());
      case RECOVERY -> recovery;
      case FORGOTTEN_COLLECTIONS -> collections.getForgotten();
      case CACHE_SET -> cacheSets.get(key.id());
      case COLLECTION -> collections.findRecord((int) key.id());
      case REGION -> {
        TreeNode node =
            collections.findRecord(key.collectionId()) == null
                    || collections.isDeleted(key.collectionId())
                ? null
                : getTree(key.collectionId()).getNode(key.id());
        yield node == null ? null : TreeFact.create(key.collectionId(), node);
      }
    };
  }

  public static Key getKey(Fact fact) {
    return switch (fact) {
      case NodeRecord node -> new Key(Kind.NODE, node.nodeId());
      case Placement placement -> new Key(Kind.PLACEMENT, placement.groupId());
      case TreeFact region -> new Key(Kind.REGION, region.node().id(), region.collectionId());
      case CollectionRecord record -> new Key(Kind.COLLECTION, record.getId());
      case Recovery _ -> new Key(Kind.RECOVERY, 0);
      case ForgottenCollections _ -> new Key(Kind.FORGOTTEN_COLLECTIONS, 0);
      case CacheSet cacheSet -> new Key(Kind.CACHE_SET, cacheSet.label());
      case RetiredCells block -> new Key(Kind.RETIRED_CELLS, block.blockIndex());
    };
  }

  public static long getFactVersion(Fact fact) {
    return switch (fact) {
      case NodeRecord node -> node.version();
      case Placement placement -> placement.version();
      case TreeFact region -> region.node().version();
      case CollectionRecord record -> record.version();
      case Recovery state -> state.version();
      case ForgottenCollections forgotten -> forgotten.version();
      case CacheSet cacheSet -> cacheSet.version();
      case RetiredCells block -> block.getCount();
    };
  }
}
