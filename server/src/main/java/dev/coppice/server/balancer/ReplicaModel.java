package dev.coppice.server.balancer;

import dev.coppice.server.message.ReplicaReport;
import org.jspecify.annotations.Nullable;

/** What the planner knows about one node's replica of one group, present or planned. */
final class ReplicaModel {
  final NodeModel node;
  @Nullable ReplicaReport report;
  long lastMemberRound = -1;

  /** The last time at which the replica was serving, or had no opportunity to. */
  long lastHealthyNanos;

  /** Whether the replica has served since it became a member. */
  boolean hasServed;

  ReplicaModel(NodeModel node) {
    this.node = node;
  }

  boolean isServing() {
    return node.isLive && report != null && report.isServing();
  }

  boolean hasMostScansOfNode() {
    return report != null && 2 * report.scanCores() > node.scanCores;
  }

  /** Notes that a group includes this replica, in its placement or in an operation's target. */
  void markMember(long round, long nowNanos) {
    if (lastMemberRound < round - 1 || !node.isLive || isServing()) {
      lastHealthyNanos = nowNanos;
    }
    hasServed = isServing() || (hasServed && lastMemberRound >= round - 1);
    lastMemberRound = round;
  }
}
