package dev.coppice.server.query.scan;

import dev.coppice.geometry.LeafSet;
import dev.coppice.index.Snapshot;
import dev.coppice.server.cell.Cell;
import dev.coppice.server.cell.CellLoad;
import dev.coppice.server.cell.ChangeChain;
import dev.coppice.server.departure.DepartureLog;

/**
 * The leaves and points of a cell at one log index, and the thread-safe parts of the cell that a
 * pass uses. Any thread may read it until it is released.
 *
 * @param releaser ends one acquisition, on the event loop that acquired the view
 */
record CellView(
    long label,
    LeafSet leaves,
    Snapshot snapshot,
    CellLoad load,
    DepartureLog departures,
    ChangeChain.Link laterChanges,
    Runnable releaser) {

  /** Takes over {@code snapshot}, the current one of {@code cell}, on the owner thread. */
  static CellView create(Cell cell, Snapshot snapshot) {
    return new CellView(
        cell.getLabel(),
        cell.getLeaves(),
        snapshot,
        cell.getLoad(),
        cell.getDepartures(),
        cell.getChangeChain().getPosition(),
        snapshot::release);
  }

  /** Returns whether {@code other}, a view of the same cell, shows the same state. */
  boolean hasSameState(CellView other) {
    return snapshot.equals(other.snapshot)
        && leaves.equals(other.leaves)
        && laterChanges.equals(other.laterChanges);
  }

  CellView withReleaser(Runnable newReleaser) {
    return new CellView(label, leaves, snapshot, load, departures, laterChanges, newReleaser);
  }

  void release() {
    releaser.run();
  }
}
