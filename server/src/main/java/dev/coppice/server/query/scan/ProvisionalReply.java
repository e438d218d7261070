package dev.coppice.server.query.scan;

import org.jspecify.annotations.Nullable;

/**
 * Lets a query go on with the reply of its home scan while that is being confirmed. The query must
 * not end before then, and must repeat its scans if the reply turns out to be outdated.
 */
public final class ProvisionalReply {
  private boolean expectsFurtherCells;
  private boolean isPending;
  private boolean isOutdated;
  private @Nullable ScanTarget confirmedTarget;

  private Runnable onResolved = () -> {};

  public ProvisionalReply() {}

  /**
   * Makes the confirmation start after the scan, so that one probe also carries the other cells
   * that the query will probably need.
   */
  public void setExpectsFurtherCells(boolean newExpectsFurtherCells) {
    expectsFurtherCells = newExpectsFurtherCells;
  }

  boolean expectsFurtherCells() {
    return expectsFurtherCells;
  }

  public boolean isPending() {
    return isPending;
  }

  public boolean isOutdated() {
    return isOutdated;
  }

  /** Call it before an unconfirmed reply is delivered. */
  void markPending() {
    isPending = true;
  }

  /** Sets the task that runs when a pending reply is resolved. */
  public void setListener(Runnable listener) {
    onResolved = listener;
  }

  /** Returns whether the reply is resolved, and its confirmation has succeeded. */
  public boolean isConfirmed() {
    return confirmedTarget != null;
  }

  /** Returns the instance for a repeated home scan, which needs no second confirmation. */
  public ProvisionalReply createSuccessor() {
    var successor = new ProvisionalReply();
    successor.confirmedTarget = confirmedTarget;
    return successor;
  }

  boolean hasConfirmed(ScanTarget target) {
    return target.equals(confirmedTarget);
  }

  /** {@code newConfirmedTarget} is null if the confirmation has failed. */
  void resolve(@Nullable ScanTarget newConfirmedTarget, boolean newIsOutdated) {

    isPending = false;
    confirmedTarget = newConfirmedTarget;
    isOutdated = newIsOutdated;
    onResolved.run();
  }
}
