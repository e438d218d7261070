package dev.coppice.repair;

import dev.coppice.protocol.cluster.Ids;
import dev.coppice.server.message.RecoveryResult.Survivor;
import java.util.Comparator;
import org.jspecify.annotations.Nullable;

/** Where the coordinator reads rows: an available group, or one halted replica of a lost one. */
record RowSource(long groupId, @Nullable Halted halted) {
  /** The replica {@code survivor} on the node at {@code address}. */
  record Halted(String address, Survivor survivor) {
    /** The order of a Raft election. It also holds across rebuilds, which raise the term. */
    static final Comparator<Halted> LOG_ORDER =
        Comparator.<Halted>comparingLong(halted -> halted.survivor().lastTerm())
            .thenComparingLong(halted -> halted.survivor().lastIndex());

    long getGroupId() {
      return survivor.groupId();
    }

    /** Returns whether this replica has every committed change that {@code other} has. */
    boolean includesLog(Halted other) {
      return getGroupId() == other.getGroupId()
          && LOG_ORDER.compare(this, other) >= 0
          && (survivor.hasAllRows() || !other.survivor.hasAllRows());
    }

    RowSource toSource() {
      return new RowSource(survivor.groupId(), this);
    }
  }

  static RowSource createAvailable(long groupId) {
    return new RowSource(groupId, null);
  }

  /** Returns the member id of the halted replica, or 0. */
  long getMemberId() {
    return halted == null ? 0 : halted.survivor().memberId();
  }

  String formatName() {
    return halted == null
        ? Ids.formatGroup(groupId)
        : "the replica of %s on %s".formatted(Ids.formatGroup(groupId), halted.address());
  }
}
