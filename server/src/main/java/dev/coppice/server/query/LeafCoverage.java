package dev.coppice.server.query;

import dev.coppice.geometry.LeafSet;
import dev.coppice.geometry.TreeNode;
import dev.coppice.geometry.routing.OwnerVisitor;
import dev.coppice.protocol.cluster.QueryRegion;
import dev.coppice.protocol.message.ClientMessage.ErrorReply;
import dev.coppice.protocol.rpc.ClusterMap;
import dev.coppice.server.message.Departure;
import dev.coppice.server.query.scan.NeighborMerger;
import it.unimi.dsi.fastutil.longs.Long2DoubleLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2DoubleMap;
import it.unimi.dsi.fastutil.longs.Long2DoubleMaps;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.LongIterator;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Tracks which leaves one query has read, and derives the cells that it must still read.
 *
 * <p>A leaf is covered only if it was in the state that some cell's reply was read from. The
 * routing tree only suggests whom to ask.
 */
final class LeafCoverage implements OwnerVisitor {
  /** A departure, and the number of scans that had been sent when it became known. */
  private record SeenDeparture(Departure departure, int scanCount) {}

  private record DepartureKey(long id, long newVersion) {}

  private final ClusterMap map;
  private final int collectionId;
  private final float[] query;
  private final QueryRegion region;
  private final Long2ObjectMap<CellRead> reads = new Long2ObjectLinkedOpenHashMap<>(4);
  private final Map<DepartureKey, SeenDeparture> departures = new LinkedHashMap<>();

  /** The nearest cells with a leaf that the ball met and that was not yet covered, in order. */
  private final List<CellCandidate> candidates = new ArrayList<>();

  /** The farther cells, some of which may be covered. They are examined only once. */
  private final Queue<CellCandidate> laterCandidates = new PriorityQueue<>();

  private long candidatesTreeChangeCount = -1;
  private double candidatesSquaredRadius;
  private long homeLeafId = TreeNode.ROOT_ID;
  private int scanCount;

  /** Since the candidates were listed, a cell has answered with other leaves than the tree has. */
  private boolean hasUnexpectedRead;

  LeafCoverage(ClusterMap map, int collectionId, float[] query, QueryRegion region) {
    this.region = region;
    this.collectionId = collectionId;
    this.map = map;
    this.query = query;
  }

  /** Names the leaf that probably contains the query, which speeds up the search for the others. */
  void setHomeLeaf(TreeNode leaf) {
    homeLeafId = leaf.id();
  }

  /** Numbers a new scan of the cell {@code label}. */
  CellRead startRead(long label, double lowerBound) {
    CellRead read = reads.computeIfAbsent(label, CellRead::new);
    read.lowerBound = lowerBound;
    read.inFlightScanNumber = ++scanCount;
    return read;
  }

  /** Returns the leaves of a cell in the coordinator's tree. */
  LeafSet getExpectedLeaves(long label) {
    return map.getTree(collectionId).getOwnedLeaves(label);
  }

  /** Records the leaves of the state that the scan in flight has read. */
  void recordLeaves(CellRead read, LeafSet leaves) {
    read.leaves = leaves;
    read.scanNumber = read.inFlightScanNumber;
    read.isComplete = leaves.hasSameLeaves(getExpectedLeaves(read.label));
    hasUnexpectedRead |= !read.isComplete;
  }

  void recordFailure(long label, ErrorReply failure) {
    reads.computeIfAbsent(label, CellRead::new).failure = failure;
  }

  @Nullable CellRead getRead(long label) {
    return reads.get(label);
  }

  Collection<CellRead> getReads() {
    return reads.values();
  }

  /** Removes the {@code labels} whose reads would bring the number of cells read past a limit. */
  void limitCellCount(LongList labels, int maxCellCount) {
    // A retired cell has no leaves, and does not count.
    long remainingCount =
        maxCellCount
            - reads.values().stream()
                .filter(read -> !read.leaves.isEmpty() || read.inFlightScanNumber > 0)
                .count();
    for (LongIterator iterator = labels.iterator(); iterator.hasNext(); ) {
      CellRead read = reads.get(iterator.nextLong());
      if ((read == null || read.leaves.isEmpty()) && remainingCount-- <= 0) {
        iterator.remove();
      }
    }
  }

  int getScanCount() {
    return scanCount;
  }

  boolean hasDeparture() {
    return !departures.isEmpty();
  }

  void recordDeparture(Departure departure) {
    departures.putIfAbsent(
        new DepartureKey(departure.id(), departure.newVersion()),
        new SeenDeparture(departure, scanCount));
  }

  /** Returns whether a needed cell has answered, and owned all the leaves that it was asked for. */
  boolean isReadAgainForDeparture(long label) {
    CellRead read = reads.get(label);
    return read != null
        && read.scanNumber > 0
        && candidates.stream().noneMatch(candidate -> candidate.label() == label);
  }

  /**
   * Returns true only if {@link #findNeededCells} would list a cell whose first read is in flight.
   * It costs far less than that list.
   */
  boolean isAwaitingNeededRead(NeighborMerger neighbors) {
    if (candidatesTreeChangeCount != map.getTreeChangeCount(collectionId)
        || neighbors.getSquaredRadius() < candidatesSquaredRadius) {
      return false;
    }
    for (CellCandidate candidate : candidates) {
      CellRead read = reads.get(candidate.label());
      if (read != null && read.inFlightScanNumber > 0 && read.scanNumber == 0) {
        return true;
      }
    }
    return false;
  }

  /**
   * Returns the owners of the leaves that still need a read, with their lower bounds, nearest
   * first. It may omit those after the first {@code maxCount}, which bounds the time of a call
   * unless the tree has changed.
   */
  Long2DoubleMap findNeededCells(NeighborMerger neighbors, int maxCount) {
    double squaredRadius = neighbors.getSquaredRadius();
    double radius = Math.nextUp(Math.sqrt(squaredRadius));
    // A stored bound is looser than the tree's own test, which must decide whether a query fails.
    if (candidatesTreeChangeCount != map.getTreeChangeCount(collectionId)
        || (squaredRadius < candidatesSquaredRadius && hasFailedRead())
        || hasUnexpectedRead) {
      findCandidates(squaredRadius);
    }
    candidates.removeIf(
        candidate -> candidate.lowerBound() > radius || isCellCovered(candidate.label()));
    if (candidates.isEmpty() && laterCandidates.isEmpty() && departures.isEmpty()) {
      return Long2DoubleMaps.EMPTY_MAP;
    }
    candidates.sort(null);
    var neededCells =
        new Long2DoubleLinkedOpenHashMap(
            candidates.size() + Math.min(laterCandidates.size(), maxCount));
    candidates.forEach(
        candidate -> neededCells.putIfAbsent(candidate.label(), candidate.lowerBound()));
    for (CellCandidate next;
        neededCells.size() < maxCount && (next = takeCandidate(radius)) != null; ) {
      neededCells.putIfAbsent(next.label(), next.lowerBound());
    }
    if (!departures.isEmpty()) {
      addDestinations(neighbors, neededCells);
    }
    return neededCells;
  }

  /** Adds the cells to which points have moved that the result lacks. */
  private void addDestinations(NeighborMerger neighbors, Long2DoubleMap neededCells) {
    var candidateLabels = new LongOpenHashSet(candidates.size());
    candidates.forEach(candidate -> candidateLabels.add(candidate.label()));
    for (SeenDeparture seen : departures.values()) {
      Departure departure = seen.departure();
      if (!neighbors.contains(departure.id())
          && neighbors.isCandidate(departure.id(), departure.computeMaxSquaredDistance(query))) {
        // The insertion preceded the departure, so any scan sent after this record was seen finds
        // it.
        TreeNode leaf =
            map.getTree(collectionId)
                .findLeaf(
                    map.getCollections()
                        .getRecord(collectionId)
                        .spec()
                        .getRoutingVector(departure.newVector(), departure.newPayload()));
        if (!isCovered(leaf, seen.scanCount())) {
          neededCells.put(leaf.owner(), 0);
        }
        if (!isCovered(leaf, 0) && candidateLabels.add(leaf.owner())) {
          candidates.addFirst(new CellCandidate(leaf.owner(), 0, 0));
        }
      }
    }
  }

  /**
   * Returns the next {@code maxCount} cells that {@link #findNeededCells} has omitted and that have
   * had no read. Returns none if the tree has changed.
   */
  Long2DoubleMap findFurtherCells(NeighborMerger neighbors, int maxCount) {
    var cells = new Long2DoubleLinkedOpenHashMap();
    if (candidatesTreeChangeCount != map.getTreeChangeCount(collectionId)) {
      return cells;
    }
    double radius = Math.nextUp(Math.sqrt(neighbors.getSquaredRadius()));
    for (CellCandidate next; cells.size() < maxCount && (next = takeCandidate(radius)) != null; ) {
      if (!reads.containsKey(next.label())) {
        cells.putIfAbsent(next.label(), next.lowerBound());
      }
    }
    return cells;
  }

  /** Moves the nearest later candidate that is not covered to {@link #candidates}. */
  private @Nullable CellCandidate takeCandidate(double radius) {
    for (CellCandidate next; (next = laterCandidates.poll()) != null; ) {
      if (next.lowerBound() > radius) {
        laterCandidates.clear();
      } else if (!isCellCovered(next.label())) {
        candidates.add(next);
        return next;
      }
    }
    return null;
  }

  /** Takes the candidates that the caller has just listed, as {@link #findCandidates} would. */
  void setCandidates(List<CellCandidate> listedCandidates, double squaredRadius) {
    candidatesSquaredRadius = squaredRadius;
    candidatesTreeChangeCount = map.getTreeChangeCount(collectionId);
    laterCandidates.addAll(listedCandidates);
  }

  private void findCandidates(double squaredRadius) {
    candidatesSquaredRadius = squaredRadius;
    candidatesTreeChangeCount = map.getTreeChangeCount(collectionId);
    candidates.clear();
    laterCandidates.clear();
    hasUnexpectedRead = false;
    region.findOwners(map.getTree(collectionId), squaredRadius, homeLeafId, this);
  }

  @Override
  public LeafSet getSkippedLeaves(long label) {
    CellRead read = reads.get(label);
    return read == null ? LeafSet.EMPTY : read.leaves;
  }

  @Override
  public void visit(long label, double lowerBound) {
    laterCandidates.add(new CellCandidate(label, lowerBound, laterCandidates.size()));
    CellRead read = reads.get(label);
    if (read != null) {
      read.isComplete = false;
    }
  }

  boolean hasFailedRead() {
    for (CellRead read : reads.values()) {
      if (read.failure != null) {
        return true;
      }
    }
    return false;
  }

  private boolean isCovered(TreeNode leaf, int afterScanNumber) {
    CellRead read = reads.get(leaf.owner());
    return read != null && read.scanNumber > afterScanNumber && read.leaves.contains(leaf.id());
  }

  /** Requires that the tree has not changed since the candidates were listed. */
  private boolean isCellCovered(long label) {
    CellRead read = reads.get(label);
    return read != null && read.isComplete;
  }
}
