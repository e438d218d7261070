package dev.coppice.server.query.scan;

import dev.coppice.protocol.message.ClientMessage;
import dev.coppice.protocol.message.ClientMessage.RedirectReply;
import dev.coppice.server.cell.Cell;
import dev.coppice.server.cell.CellLoad;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The latest state of one replica, which the owner thread writes and the query loops read. */
final class PublishedCell implements ScanTarget {
  /** A view and its acquisitions. */
  private final class Version {
    final CellView ownerView;
    final CellView readerView;
    int readerCount;

    Version(CellView ownerView) {
      this.ownerView = ownerView;
      readerView = ownerView.withReleaser(() -> release(this));
    }
  }

  private final Cell cell;
  private final List<Version> replacedVersions = new ArrayList<>();
  private @Nullable Version current;
  private int passCount;
  private volatile boolean isCheap;

  /** Written after the view that has applied it. */
  private volatile long appliedIndex;

  /** Only the owner thread uses it. */
  long lastScanNanos;

  PublishedCell(Cell cell) {
    this.cell = cell;
  }

  /** Returns whether the scans of the cell are too short for the owner thread to schedule. */
  boolean isCheap() {
    return isCheap;
  }

  @Override
  public CellLoad getLoad() {
    return cell.getLoad();
  }

  @Override
  public synchronized @Nullable CellView acquireView() {
    if (current == null) {
      return null;
    }
    passCount++;
    current.readerCount++;
    return current.readerView;
  }

  /** See {@link LocalScanner#estimatePayloadBytes}. */
  synchronized long estimatePayloadBytes() {
    if (current == null) {
      return 0;
    }
    var snapshot = current.readerView.snapshot();
    return snapshot.getPayloadBytes() / Math.max(1, snapshot.getRowCount());
  }

  @Override
  public synchronized boolean isClosed() {
    return current == null;
  }

  @Override
  public long getAppliedIndex() {
    return appliedIndex;
  }

  @Override
  public ClientMessage createReadFailure() {
    return new RedirectReply(0, null);
  }

  private synchronized void release(Version version) {
    version.readerCount--;
  }

  // The remaining methods belong to the owner thread.

  Cell getCell() {
    return cell;
  }

  /** Publishes the cell's current state. */
  void updateView(long newAppliedIndex, boolean newIsCheap) {
    CellView view = CellView.create(cell, cell.getPoints().acquireSharedSnapshot());
    if (current != null && current.ownerView.hasSameState(view)) {
      view.release();
    } else {
      replaceView(view);
    }
    isCheap = newIsCheap;
    appliedIndex = newAppliedIndex;
  }

  /** Ends the publication permanently. Scans that have not started fail. */
  void withdraw() {

    replaceView(null);
  }

  private synchronized void replaceView(@Nullable CellView view) {
    if (current != null) {
      replacedVersions.add(current);
    }
    current = view == null ? null : new Version(view);
  }

  /** Releases the replaced views that no pass reads, and returns whether that was all of them. */
  boolean releaseReplacedViews() {
    if (!replacedVersions.isEmpty()) {
      // Releasing can delete files, so it happens outside the lock.
      takeUnreadVersions().forEach(version -> version.ownerView.release());
    }
    return replacedVersions.isEmpty();
  }

  private synchronized List<Version> takeUnreadVersions() {
    List<Version> unread = replacedVersions.stream().filter(old -> old.readerCount == 0).toList();
    replacedVersions.removeIf(old -> old.readerCount == 0);
    return unread;
  }

  synchronized int takePassCount() {
    int count = passCount;
    passCount = 0;
    return count;
  }
}
