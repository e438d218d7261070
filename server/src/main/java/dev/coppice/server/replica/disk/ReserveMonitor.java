package dev.coppice.server.replica.disk;

import dev.coppice.server.message.WriteRestriction;
import dev.coppice.server.persistence.NodeStore;
import dev.coppice.server.replica.MemoryUsage;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Divides the reserve of a full disk: upserts stop first, then insertions, then deletes, and the
 * rest is for elections. Leaders apply the restriction before they append, because an entry that a
 * majority cannot store blocks all later ones.
 */
public final class ReserveMonitor {
  private static final Logger LOGGER = LoggerFactory.getLogger(ReserveMonitor.class);

  // Each kind of write needs more than this fraction of the reserve, beyond a restart's.
  private static final double UPSERT_FRACTION = 3.0 / 8;
  private static final double INSERTION_FRACTION = 2.0 / 8;
  private static final double PROPOSED_INSERTION_FRACTION = 1.0 / 8;
  private static final double DELETE_FRACTION = 1.0 / 16;
  private static final double BLOCKING_ENTRY_FRACTION = 1.0 / 32;

  // Upserts stop at the buffers' limit. Those that have begun need these multiples of it to end.
  private static final double INSERTION_UTILIZATION = 9.0 / 8;
  private static final double PROPOSED_INSERTION_UTILIZATION = 10.0 / 8;

  private final NodeStore store;
  private final MemoryUsage memory;
  private WriteRestriction restriction = WriteRestriction.NONE;

  public ReserveMonitor(NodeStore store, MemoryUsage memory) {
    this.store = store;
    this.memory = memory;
  }

  public WriteRestriction getRestriction() {
    return restriction;
  }

  /** Measures the reserve and the write buffers, and returns whether the restriction has risen. */
  public boolean updateRestriction() {
    WriteRestriction previous = restriction;
    restriction = store.isDiskFull() ? computeRestriction() : WriteRestriction.NONE;
    memory.setRefusesUpserts(store.isDiskFull());
    if (restriction != previous) {
      LOGGER.warn("The writes that the node refuses for lack of space are now: {}", restriction);
    }
    return !previous.includes(restriction);
  }

  /**
   * Returns whether insertions fit that a leader proposed before it knew the restriction.
   *
   * @param isNeededForQuorum the group commits nothing until a full disk has stored them
   */
  public boolean canAppendInsertions(boolean isNeededForQuorum) {
    return getSpareFraction()
            > (isNeededForQuorum ? BLOCKING_ENTRY_FRACTION : PROPOSED_INSERTION_FRACTION)
        && memory.getBufferUtilization() <= PROPOSED_INSERTION_UTILIZATION;
  }

  /** Returns whether a leader may start a delete. The restriction lags by the entries in flight. */
  public boolean canStartDeletes() {
    return getSpareFraction() > DELETE_FRACTION;
  }

  /**
   * Returns whether an entry without insertions fits. It may use the space of a restart, because it
   * may be a part of one, such as an entry of the directory.
   */
  public boolean canAppendDeletes() {
    return store.getUsableReserveFraction() > BLOCKING_ENTRY_FRACTION;
  }

  private double getSpareFraction() {
    return store.getUsableReserveFraction() - store.getRestartReserveFraction();
  }

  private WriteRestriction computeRestriction() {
    double spareFraction = getSpareFraction();
    if (spareFraction <= DELETE_FRACTION) {
      return WriteRestriction.ALL_WRITES;
    }
    if (spareFraction <= INSERTION_FRACTION
        || memory.getBufferUtilization() > INSERTION_UTILIZATION) {
      return WriteRestriction.INSERTIONS;
    }
    return spareFraction <= UPSERT_FRACTION || memory.isAnyBufferFull()
        ? WriteRestriction.UPSERTS
        : WriteRestriction.NONE;
  }
}
