package dev.coppice.server.write;

import dev.coppice.geometry.TreeNode;
import dev.coppice.geometry.routing.RoutingTree;
import dev.coppice.protocol.cluster.CollectionSpec;
import dev.coppice.protocol.message.WriteMessage.WriteRequest;
import dev.coppice.protocol.rpc.Outages;
import dev.coppice.server.runtime.NodeContext;
import dev.coppice.server.write.admission.WriteQueue;
import dev.coppice.server.write.intent.CellMonitor;
import dev.coppice.server.write.intent.CellMonitor.Health;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Arrays;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Checks, for the rows of one write, whether their cells can take them now, later or not at all.
 */
final class CellChecks {
  /** From a node that is cut off every cell looks unavailable, so the leader rules that out. */
  private enum OutageCheck {
    NOT_STARTED,
    RUNNING,
    CONFIRMED
  }

  /** A row needs this multiple of its cell's delay: for a commit, two steps and the reply. */
  private static final int CELL_DELAY_FACTOR = 4;

  private final NodeContext context;
  private final ShardView view;
  private final WriteRequest message;
  private final long arrivalNanos;
  private final long expiryNanos;
  private final Consumer<String> onRefusal;

  /**
   * The cells whose probes the request waits for. Its rows are not examined again until they end,
   * or a partial acceptance is due.
   */
  private final LongSet probedLabels = new LongOpenHashSet(2);

  /** The cells that have shown a majority since the last partial acceptance. */
  private final LongSet availableLabels = new LongOpenHashSet(2);

  /** The last leaf for which a row has waited although its cell answers. */
  private @Nullable TreeNode awaitedLeaf;

  /** A leaf whose cell's backlog delays a row. It suspends the examination like a probe. */
  private @Nullable TreeNode backloggedLeaf;

  /**
   * The leaf of each row's vector in the tree at {@code treeChangeCount}, or null if not routed.
   */
  private final @Nullable TreeNode[] newLeaves;

  private long treeChangeCount;
  private OutageCheck outageCheck = OutageCheck.NOT_STARTED;

  /** A cell that a row needs has not answered, or memory was full, when the rows were last due. */
  private boolean isWaitingForCell;

  /** The row that was checked last waits for a stalled cell, a frozen leaf or an open intent. */
  private boolean isRowBlocked;

  /** {@code onRefusal} receives the reason of each verdict that refuses a row. */
  CellChecks(
      NodeContext context,
      ShardView view,
      WriteRequest message,
      long arrivalNanos,
      long expiryNanos,
      Consumer<String> onRefusal) {
    this.context = context;
    this.view = view;
    this.message = message;
    this.arrivalNanos = arrivalNanos;
    this.expiryNanos = expiryNanos;
    this.onRefusal = onRefusal;
    newLeaves = new @Nullable TreeNode[message.ids().length];
  }

  boolean isWaitingForCell() {
    return isWaitingForCell;
  }

  /** Records that the write waits for something other than earlier writes of its ids. */
  void markWaitingForCell() {
    isWaitingForCell = true;
  }

  void markRowBlocked() {
    isRowBlocked = true;
  }

  /** Returns and clears whether the row that was checked last is blocked. */
  boolean pollRowBlocked() {
    boolean isBlocked = isRowBlocked;
    isRowBlocked = false;
    return isBlocked;
  }

  /** Forgets the routes of an earlier tree, and returns whether a cell's probe is still running. */
  boolean pollProbes() {
    if (treeChangeCount != context.map().getTreeChangeCount(view.getShard().getCollection().id())) {
      treeChangeCount = context.map().getTreeChangeCount(view.getShard().getCollection().id());
      Arrays.fill(newLeaves, null);
      probedLabels.clear();
      backloggedLeaf = null;
    }
    isWaitingForCell = false;
    probedLabels.removeIf((long label) -> checkCellOnce(label) != Health.UNDECIDED);
    isRowBlocked = false;
    return !probedLabels.isEmpty();
  }

  /** Returns whether the backlog that has delayed a row still does, and the write may wait. */
  boolean pollBacklog(boolean isOverdue) {
    TreeNode leaf = backloggedLeaf;
    backloggedLeaf = null;
    boolean isDelayed = leaf != null && !isOverdue && checkBacklog(leaf);
    isRowBlocked = false;
    return isDelayed;
  }

  TreeNode findNewLeaf(int row, byte[] payload) {
    TreeNode leaf = newLeaves[row];
    if (leaf == null) {
      CollectionSpec collection = view.getShard().getCollection();
      RoutingTree tree = context.map().getTree(collection.id());
      int offset = row * collection.dimension();
      leaf =
          collection.partitionKey() == null
              ? tree.findLeaf(message.vectors(), offset)
              : tree.findLeaf(
                  collection.getRoutingVector(
                      Arrays.copyOfRange(
                          message.vectors(), offset, offset + collection.dimension()),
                      payload));
      newLeaves[row] = leaf;
    }
    return leaf;
  }

  /** Returns the health of a leaf that a row needs. While it is undecided, the request waits. */
  Health requireLeaf(TreeNode leaf) {
    Health health = checkCellOnce(leaf.owner());
    if (health == Health.UNDECIDED) {
      probedLabels.add(leaf.owner());
    }
    return health == Health.AVAILABLE ? checkLeaf(leaf) : health;
  }

  /** Returns whether a row must wait, because the leaf's cell is behind with accepted ones. */
  boolean checkBacklog(TreeNode leaf) {
    boolean hasBacklog =
        view.checkCellBacklog(
            leaf.owner(),
            // A small write may fill the window twice, so that it passes a bulk load.
            WriteQueue.isSmall(message) ? 2 : 1,
            (expiryNanos - context.nanoTime()) / CELL_DELAY_FACTOR);
    if (hasBacklog) {
      backloggedLeaf = leaf;
      isRowBlocked |= context.nanoTime() - arrivalNanos > CellMonitor.AVAILABLE_NANOS;
    }
    return hasBacklog;
  }

  /** Returns whether a vector for {@code leaf} must be refused, because too many disks are full. */
  boolean checkFullDisks(TreeNode leaf) {
    boolean isRefused = view.refusesUpserts(leaf.owner());
    if (isRefused) {
      onRefusal.accept(
          "ID shard %d or cell %d has no majority with free disk space, and takes only deletes"
              .formatted(message.shardIndex(), leaf.owner()));
    }
    return isRefused;
  }

  /** Returns whether the leaf's cell, which may have its majority, takes writes for it. */
  Health checkLeaf(TreeNode leaf) {
    Health health = view.checkLeafHealth(leaf);
    if (health == Health.UNDECIDED) {
      awaitedLeaf = leaf;
    }
    isRowBlocked |= health != Health.AVAILABLE;
    isWaitingForCell |= health != Health.AVAILABLE;
    if (health == Health.UNAVAILABLE) {
      onRefusal.accept(
          "a region of cell %d is read-only until its handoff ends, which needs a majority of both cells"
              .formatted(leaf.owner()));
    }
    return health;
  }

  /**
   * Returns the cell's health. From a node that is cut off, every cell looks unavailable, so that
   * verdict also needs this shard's quorum, confirmed after the write arrived.
   */
  Health checkCell(long label) {
    Health health = view.checkCellHealth(label, arrivalNanos);
    isRowBlocked |= health != Health.AVAILABLE && view.isCellStalled(label);
    isWaitingForCell |= health != Health.AVAILABLE;
    if (health != Health.UNAVAILABLE) {
      return health;
    }
    if (outageCheck != OutageCheck.CONFIRMED) {
      confirmOutage();
      return Health.UNDECIDED;
    }
    onRefusal.accept(Outages.createUnavailableError(context.map(), context.rpc(), label).message());
    return health;
  }

  /** Records that some rows go ahead alone, so that the others check their cells again. */
  void startPartialAcceptance() {
    availableLabels.clear();
    backloggedLeaf = null;
  }

  /** Returns why a row waits for a cell that answers, or null if none does. */
  @Nullable String describeAwaitedLeaf() {
    return awaitedLeaf == null || !isWaitingForCell || !probedLabels.isEmpty()
        ? null
        : "a region of cell %d is read-only for a handoff, or behind with earlier writes"
            .formatted(awaitedLeaf.owner());
  }

  private Health checkCellOnce(long label) {
    if (availableLabels.contains(label)) {
      return Health.AVAILABLE;
    }
    Health health = checkCell(label);
    if (health == Health.AVAILABLE) {
      availableLabels.add(label);
    }
    return health;
  }

  private void confirmOutage() {
    if (outageCheck == OutageCheck.NOT_STARTED) {
      outageCheck = OutageCheck.RUNNING;
      view.confirmQuorum(
          hasQuorum -> outageCheck = hasQuorum ? OutageCheck.CONFIRMED : OutageCheck.NOT_STARTED);
    }
  }
}
