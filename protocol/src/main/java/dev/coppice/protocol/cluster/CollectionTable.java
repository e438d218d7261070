package dev.coppice.protocol.cluster;

import dev.coppice.geometry.TreeNode;
import dev.coppice.geometry.routing.RoutingTree;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The part of a cluster map that has the collections: their records, names and routing trees. */
public final class CollectionTable {
  /** Receives the nodes that leave a tree. */
  public interface RemovalListener {
    void onNodeRemoved(int collectionId, long nodeId);
  }

  private static final class Entry {
    CollectionRecord record;

    /** Null until it is used, and again after the collection's deletion. */
    @Nullable RoutingTree tree;

    long treeChangeCount;

    Entry(CollectionRecord record) {
      this.record = record;
    }
  }

  private final RemovalListener removalListener;
  private final Int2ObjectMap<Entry> entriesById = new Int2ObjectLinkedOpenHashMap<>();
  private final Map<String, NameBinding> bindingsByName = new HashMap<>();

  /** The collections of an earlier history, for the requests that were in flight at its end. */
  private final Int2ObjectMap<Entry> formerEntriesById = new Int2ObjectLinkedOpenHashMap<>();

  private final CollectionRecord firstRecord;
  private volatile ForgottenCollections forgotten = ForgottenCollections.NONE;
  private long changeCount;

  public CollectionTable(ClusterSettings settings, RemovalListener removalListener) {
    this.removalListener = removalListener;
    firstRecord = CollectionRecord.createDefault(settings);
    putRecord(firstRecord);
  }

  /** Returns the record, which may be that of a deleted collection, or null if it is unknown. */
  public @Nullable CollectionRecord findRecord(int collectionId) {
    Entry entry = entriesById.get(collectionId);
    if (entry != null) {
      return entry.record;
    }
    return forgotten.contains(collectionId) ? forgotten.createPlaceholder(collectionId) : null;
  }

  /** Thread-safe. */
  public ForgottenCollections getForgotten() {
    return forgotten;
  }

  /** Returns an id above those of all collections that this table has had. */
  public int getIdLimit() {
    return Math.max(forgotten.idLimit(), entriesById.keySet().intStream().max().orElse(0) + 1);
  }

  /** Returns a version of the directory's map that has all deletions that this table has. */
  public long getLastDeletionVersion() {
    return streamRecords()
        .filter(CollectionRecord::isDeleted)
        .mapToLong(CollectionRecord::version)
        .reduce(forgotten.version(), Math::max);
  }

  /** Returns the record of a collection that this table has had. */
  public CollectionRecord getRecord(int collectionId) {
    return getEntry(collectionId).record;
  }

  /** The same, but null for the default collection's implicit record, which 0.6.0 cannot store. */
  public @Nullable CollectionRecord findChangedRecord(int collectionId) {
    CollectionRecord record = getRecord(collectionId);
    return record.version() > CollectionRecord.IMPLICIT_VERSION ? record : null;
  }

  /** Returns all records, those of deleted collections included until they are forgotten. */
  public Stream<CollectionRecord> streamRecords() {
    return entriesById.values().stream().map(entry -> entry.record);
  }

  /** Returns the collections that have groups. */
  public List<CollectionSpec> getSpecs() {
    return streamRecords().filter(each -> !each.isDeleted()).map(CollectionRecord::spec).toList();
  }

  /** Returns what precedes a message about a group, unless that is of the default collection. */
  public String formatPrefix(long groupId) {
    CollectionRecord record = findRecord(Ids.getCollectionId(groupId));
    return record == null || record.getId() == CollectionSpec.DEFAULT_ID
        ? ""
        : "collection %s: ".formatted(record.name());
  }

  public boolean isDeleted(int collectionId) {
    CollectionRecord record = findRecord(collectionId);
    return record != null && record.isDeleted();
  }

  public NameBinding getBinding(String name) {
    NameBinding binding = bindingsByName.get(name);
    if (binding == null) {
      return NameBinding.createUnused(name);
    }
    // The later binding may have been in the record of the deleted collection alone.
    return isDeleted(binding.collectionId())
        ? new NameBinding(name, binding.version(), NameBinding.NO_COLLECTION)
        : binding;
  }

  /** Returns the collection that {@code name} stands for, or null if it or its record is absent. */
  public @Nullable CollectionRecord resolveName(String name) {
    return findRecord(getBinding(name).collectionId());
  }

  /** Returns the aliases that stand for the collection, sorted. */
  public List<String> findAliases(CollectionRecord record) {
    return record.names().stream()
        .map(NameBinding::name)
        .filter(name -> !name.equals(record.name()))
        .filter(name -> getBinding(name).collectionId() == record.getId())
        .sorted()
        .toList();
  }

  /** Returns the tree, which the caller must not modify. That of a deleted collection is empty. */
  public RoutingTree getTree(int collectionId) {
    Entry entry = getEntry(collectionId);
    RoutingTree tree = entry.tree;
    if (tree == null) {
      tree = new RoutingTree(entry.record.spec().getRoutingDimension());
      tree.setRemovalListener(nodeId -> removalListener.onNodeRemoved(collectionId, nodeId));
      entry.tree = entry.record.isDeleted() ? null : tree;
    }
    return tree;
  }

  /** Returns a number that changes whenever the tree does. */
  public long getTreeChangeCount(int collectionId) {
    return getEntry(collectionId).treeChangeCount;
  }

  /** Returns the nodes of all trees. */
  public int countTreeNodes() {
    return getSpecs().stream().mapToInt(spec -> getTree(spec.id()).getNodeCount()).sum();
  }

  /** Replaces the collection's record by a later one. Only the map that owns the table calls it. */
  public void putRecord(CollectionRecord record) {
    Entry entry = entriesById.computeIfAbsent(record.getId(), (int _) -> new Entry(record));
    entry.record = record;
    addBindings(record);
    RoutingTree tree = entry.tree;
    if (record.isDeleted() && tree != null) {
      tree.getNodes().forEach(node -> removalListener.onNodeRemoved(record.getId(), node.id()));
      dropTree(entry);
    }
  }

  /**
   * Drops the records that {@code newForgotten} replaces, and their names. A record that is not yet
   * deleted stays, for the caller to delete it. Only the map that owns the table calls it.
   */
  public void forgetCollections(ForgottenCollections newForgotten) {
    forgotten = newForgotten;
    entriesById
        .values()
        .removeIf(entry -> entry.record.isDeleted() && forgotten.contains(entry.record.getId()));
    bindingsByName.clear();
    streamRecords().forEach(this::addBindings);
  }

  /**
   * Returns the nodes that change the tree; none if the collection is unknown or deleted. Only the
   * map that owns the table calls it.
   */
  public List<TreeNode> mergeNodes(int collectionId, List<TreeNode> nodes) {
    Entry entry = entriesById.get(collectionId);
    if (entry == null || entry.record.isDeleted()) {
      return List.of();
    }
    List<TreeNode> changes = getTree(collectionId).merge(nodes);
    if (!changes.isEmpty()) {
      entry.treeChangeCount = ++changeCount;
    }
    return changes;
  }

  /** Forgets all records, names and trees. Only the map that owns the table calls it. */
  public void clear() {
    entriesById.values().forEach(this::dropTree);
    formerEntriesById.putAll(entriesById);
    entriesById.clear();
    bindingsByName.clear();
    forgotten = ForgottenCollections.NONE;
    putRecord(firstRecord);
  }

  private void addBindings(CollectionRecord record) {
    for (NameBinding binding : record.names()) {
      bindingsByName.merge(
          binding.name(), binding, (old, _) -> binding.version() > old.version() ? binding : old);
    }
  }

  private void dropTree(Entry entry) {
    entry.tree = null;
    entry.treeChangeCount = ++changeCount;
  }

  private Entry getEntry(int collectionId) {
    Entry entry = entriesById.get(collectionId);
    if (entry == null) {
      entry = formerEntriesById.get(collectionId);
    }
    if (entry == null && forgotten.contains(collectionId)) {
      entry = new Entry(forgotten.createPlaceholder(collectionId));
    }
    if (entry == null) {
      throw new IllegalStateException("the map has no record of collectionId=" + collectionId);
    }
    return entry;
  }
}
