package dev.coppice.server.write.intent;

import static java.util.Objects.requireNonNull;

import dev.coppice.geometry.TreeNode;
import dev.coppice.geometry.routing.RoutingTree;
import dev.coppice.protocol.cluster.CollectionSpec;
import dev.coppice.server.idshard.Intent;
import dev.coppice.server.message.Departure;
import dev.coppice.server.message.PointChanges;
import dev.coppice.server.message.Watermark;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The execution of one intent by a shard's leader: first the insertion, then the removal. If both
 * concern one leaf, they are one step, because a cell accepts or rejects a leaf as a whole.
 */
public final class IntentTask {
  /** The term of leadership in which a task runs. */
  public interface Owner {
    /** Returns whether the term has ended, which cancels its tasks. */
    boolean isClosed();

    CollectionSpec getCollection();

    /** See {@link IdShard#createWatermark}. */
    Watermark createWatermark(long version);

    void onTaskDone(IntentTask task);

    /** Takes over a task whose current step a cell has ignored as one that completed earlier. */
    void onStepFenced(IntentTask task);

    /**
     * Returns whether the term is known to have lasted until the tree had {@code forwardNumber}. If
     * not, it confirms that, and submits {@code task} again.
     */
    boolean checkRoute(IntentTask task, long forwardNumber);
  }

  public final Owner owner;
  public final Intent intent;
  public final long startNanos;

  private final List<LongConsumer> listeners = new ArrayList<>(1);

  /** The leaf of the vector that the current step concerns; null if it must be routed again. */
  public @Nullable TreeNode leaf;

  /** The leaf to which the current step was last routed, which outlasts {@code leaf}. */
  private @Nullable TreeNode lastLeaf;

  /** The tree's forward number when the insertion was routed; 0 if that preceded the intent. */
  private long forwardNumber;

  /** The leaf that took the new vector, once the insertion is done. */
  long newLeafId;

  /** The cell in whose window the last step was counted; see {@link CellWindows}. */
  long stepLabel;

  public boolean isInsertionDue;

  /** Whether the current step is the insertion and the removal together. */
  private boolean isCombined;

  public IntentTask(Owner owner, Intent intent, long startNanos) {
    this.owner = owner;
    this.intent = intent;
    this.startNanos = startNanos;
    isInsertionDue = intent.newVector() != null;
  }

  /** Passes the id to {@code listener} when the cells have applied the intent. */
  public void addListener(LongConsumer listener) {
    listeners.add(listener);
  }

  public void removeListener(LongConsumer listener) {
    listeners.remove(listener);
  }

  /** Ends the task after its last step. */
  public void complete() {
    if (!owner.isClosed()) {
      owner.onTaskDone(this);
      listeners.forEach(listener -> listener.accept(intent.id()));
    }
  }

  /** Routes the current step unless its leaf is known, and returns the label of its cell. */
  public long routeSteps(RoutingTree tree) {
    CollectionSpec collection = owner.getCollection();
    if (leaf == null) {
      byte[] payload = isInsertionDue ? intent.newPayload() : intent.oldPayload();
      leaf = tree.findLeaf(collection.getRoutingVector(getCurrentVector(), payload));
      forwardNumber = tree.getForwardNumber();
    }
    float[] oldVector = intent.oldVector();
    isCombined =
        isInsertionDue
            && oldVector != null
            && tree.findLeaf(collection.getRoutingVector(oldVector, intent.oldPayload())).id()
                == leaf.id();
    lastLeaf = leaf;
    return leaf.owner();
  }

  /**
   * Returns whether the routed step may be sent. The watermarks of a forwarded leaf do not reach
   * the cells that get its empty space, so only the shard can stop a deposed leader's insertion
   * there.
   */
  public boolean checkRoute() {
    return !isInsertionDue || forwardNumber == 0 || owner.checkRoute(this, forwardNumber);
  }

  public TreeNode getLastLeaf() {
    return requireNonNull(lastLeaf);
  }

  public boolean isRemovalDue() {
    return !isInsertionDue || isCombined;
  }

  private float[] getCurrentVector() {
    return requireNonNull(isInsertionDue ? intent.newVector() : intent.oldVector());
  }

  public void addCurrentStep(PointChanges changes) {
    long leafId = requireNonNull(leaf).id();
    if (isInsertionDue) {
      changes
          .insertions()
          .add(
              new PointChanges.Insertion(
                  intent.id(), intent.version(), leafId, getCurrentVector(), intent.newPayload()));
    }
    if (!isRemovalDue()) {
      return;
    }
    float[] newVector = intent.newVector();
    Departure departure =
        newVector == null || isCombined
            ? null
            : new Departure(
                intent.id(),
                intent.version(),
                getCurrentVector(),
                newVector,
                newLeafId,
                intent.newPayload());
    changes
        .removals()
        .add(new PointChanges.Removal(intent.id(), intent.oldVersion(), leafId, departure));
  }

  /** Records that the current step is done. Returns whether another one follows. */
  public boolean runNextStep() {
    boolean hasNext = !isRemovalDue() && intent.oldVector() != null;
    newLeafId = requireNonNull(leaf).id();
    isInsertionDue = false;
    leaf = null;
    return hasNext;
  }
}
