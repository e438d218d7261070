package dev.coppice.repair;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.TimeUnit.MINUTES;

import dev.coppice.geometry.TreeNode;
import dev.coppice.geometry.routing.RoutingTree;
import dev.coppice.protocol.cluster.CollectionSpec;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.protocol.message.ClientMessage.RedirectReply;
import dev.coppice.protocol.rpc.ClusterMap;
import dev.coppice.server.message.RecoveryCall.InspectCell;
import dev.coppice.server.message.RecoveryResult.CellInspection;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;

/**
 * Which cell owns each leaf, once no handoff is open and none can begin. A leaf that no live cell
 * owns is an <em>orphan</em>, whatever owner the tree names: a lost cell may have sealed a handoff
 * that its recipient never activated.
 */
final class Ownership {
  private static final long TIMEOUT_NANOS = MINUTES.toNanos(2);

  private final RepairCaller caller;
  private final ClusterMap map;
  private final long deadlineNanos;
  private final NavigableMap<Long, long[]> leafIdsByLabel = new TreeMap<>();
  private final NavigableSet<Long> busyLabels = new TreeSet<>();

  /** The cells of the previous round, if all were idle in it. */
  private Set<Long> idleLabels = Set.of();

  /**
   * The leaves of the cells that contradicted the tree after the previous round, if it was idle.
   */
  private Map<Long, long[]> contradictingLeafIdsByLabel = Map.of();

  private Set<Long> restoredLabels = Set.of();
  private final Map<Integer, RoutingTree> treesByCollectionId = new TreeMap<>();

  private Ownership(RepairCaller caller) {
    this.caller = caller;
    map = caller.context.map();
    deadlineNanos = caller.context.nanoTime() + TIMEOUT_NANOS;
  }

  /**
   * Inspects all cells until they are idle in two successive rounds. One round is no snapshot: a
   * whole handoff can fall between the inspections of its recipient and its donor.
   */
  static CompletableFuture<Ownership> waitUntilStable(RepairCaller caller) {
    var ownership = new Ownership(caller);
    return Futures.repeat(caller.scheduler, ownership::runRound).thenApply(_ -> ownership);
  }

  /**
   * Returns the cells whose leaves contradict facts that the map had before their reply. Their logs
   * have lost the entries that published those facts. Unless this is empty, the other results are
   * void.
   */
  Set<Long> getRestoredLabels() {
    return restoredLabels;
  }

  /** Returns a copy of the tree that agrees with the leaves of every live cell. */
  RoutingTree getTree(CollectionSpec collection) {
    return requireNonNull(treesByCollectionId.get(collection.id()));
  }

  /** Returns the collections that had groups when the cells were inspected. */
  List<CollectionSpec> getCollections() {
    return treesByCollectionId.keySet().stream()
        .map(id -> map.getCollections().getRecord(id).spec())
        .toList();
  }

  Map<Long, long[]> getLeafIdsByLabel(CollectionSpec collection) {
    return leafIdsByLabel.subMap(
        Ids.createLabel(collection.id(), 0), Ids.createLabel(collection.id() + 1, 0));
  }

  private Set<Long> findLiveLabels() {
    var labels = new TreeSet<Long>();
    map.getActivePlacements().forEach(placement -> labels.add(placement.groupId()));
    labels.removeIf(groupId -> !Ids.isCell(groupId));
    return labels;
  }

  private CompletableFuture<Boolean> runRound() {
    if (caller.context.nanoTime() > deadlineNanos) {
      throw RepairCaller.createFailure("the handoffs of cells %s do not end".formatted(busyLabels));
    }
    leafIdsByLabel.clear();
    busyLabels.clear();
    return caller
        .forEach(findLiveLabels(), this::inspectCell)
        .thenCompose(
            _ ->
                endRound()
                    ? completedFuture(false)
                    : Futures.delay(caller.scheduler, RepairCaller.RETRY_DELAY_NANOS)
                        .thenApply(_ -> true));
  }

  private CompletableFuture<?> inspectCell(long label) {
    return caller
        .callLeader(label, new InspectCell(map.getVersion()))
        .thenAccept(
            outcome -> {
              if (outcome.reply() instanceof RedirectReply) {
                // The cell has retired, and its recipient's reply may precede the handoff.
                busyLabels.add(label);
                return;
              }
              CellInspection cell =
                  RepairCaller.getResult(
                      outcome.reply(), CellInspection.class, Ids.formatGroup(label));
              map.merge(cell.map());
              leafIdsByLabel.put(label, cell.leafIds());
              if (cell.isBusy()) {
                busyLabels.add(label);
              }
            });
  }

  private boolean endRound() {
    Set<Long> labels = findLiveLabels();
    boolean isIdle = busyLabels.isEmpty() && labels.equals(leafIdsByLabel.keySet());
    boolean wasIdle = isIdle && labels.equals(idleLabels);
    idleLabels = isIdle ? labels : Set.of();

    Map<Long, long[]> previousLeafIdsByLabel = contradictingLeafIdsByLabel;
    contradictingLeafIdsByLabel = isIdle ? findContradictions() : Map.of();
    busyLabels.addAll(contradictingLeafIdsByLabel.keySet());
    restoredLabels = new TreeSet<>(contradictingLeafIdsByLabel.keySet());
    restoredLabels.removeIf(
        label -> !Arrays.equals(previousLeafIdsByLabel.get(label), leafIdsByLabel.get(label)));

    boolean isStable = wasIdle && busyLabels.isEmpty();
    if (isStable) {
      for (CollectionSpec collection : map.getCollections().getSpecs()) {
        treesByCollectionId.put(
            collection.id(),
            RoutingTree.create(
                collection.getRoutingDimension(), map.getTree(collection.id()).getNodes()));
      }
    }
    return isStable || !restoredLabels.isEmpty();
  }

  /** A cell may have collapsed or refined its own leaves since its reply. */
  private Map<Long, long[]> findContradictions() {
    var contradictions = new TreeMap<>(leafIdsByLabel);
    contradictions
        .entrySet()
        .removeIf(
            entry -> Arrays.stream(entry.getValue()).allMatch(id -> isLeafOf(id, entry.getKey())));
    return contradictions;
  }

  private boolean isLeafOf(long leafId, long label) {
    TreeNode node = map.getTreeOf(label).getNode(leafId);
    return node != null && node.isActiveLeaf() && node.owner() == label;
  }
}
