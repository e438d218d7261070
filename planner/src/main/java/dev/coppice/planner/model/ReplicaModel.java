package dev.coppice.planner.model;

import dev.coppice.planner.message.ReplicaReport;
import org.jspecify.annotations.Nullable;

/** What the planner knows about one node's replica or cache of one group, present or planned. */
public final class ReplicaModel {
  public final NodeModel node;
  public @Nullable ReplicaReport report;
  long lastMemberRound = -1;

  /** The last time at which the replica was serving, was receiving data, or could do neither. */
  public long lastHealthyNanos;

  /** The last round in which this was a cache that answered no scans. */
  public long lastUnreadyNanos = ClusterModel.NEVER;

  /** Whether the replica has served since it became a member. */
  public boolean hasServed;

  /** Whether the group has taken this voter out of its quorum because it is absent. */
  boolean isDemoted;

  /** This replica's part of the {@link HiddenDemand} in the current round. */
  double hiddenScanCores;

  private long lastByteCount;

  public ReplicaModel(NodeModel node) {
    this.node = node;
  }

  /** Returns whether the node has a serving member. Its cache of the same cell is none. */
  public boolean isServing() {
    return answersScans() && report != null && !report.isCache();
  }

  /** Returns whether the node has a serving member or a ready cache. */
  public boolean answersScans() {
    return node.isLive && report != null && report.isServing();
  }

  /** Returns whether the replica has the group's state and can keep it current. */
  public boolean isHealthy() {
    return isServing() && node.isWritable();
  }

  public double getScanCores() {
    return report != null && answersScans() ? report.scanCores() + hiddenScanCores : 0;
  }

  void recordReport(ReplicaReport newReport, long nowNanos) {
    report = newReport;
    if (newReport.byteCount() != lastByteCount) {
      lastByteCount = newReport.byteCount();
      lastHealthyNanos = nowNanos;
    }
  }

  /**
   * Notes that a group includes this replica, in its placement, its cache set or an operation's
   * target.
   */
  public void markMember(long round, long nowNanos) {
    if (lastMemberRound < round - 1 || !node.isLive || answersScans()) {
      lastHealthyNanos = nowNanos;
    }
    hasServed = isServing() || (hasServed && lastMemberRound >= round - 1);
    hiddenScanCores = lastMemberRound == round ? hiddenScanCores : 0;
    lastMemberRound = round;
  }
}
