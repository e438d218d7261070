package dev.coppice.server.ingest;

import dev.coppice.server.replica.LeaderRole;
import dev.coppice.server.replica.Replica;
import dev.coppice.server.runtime.NodeContext;

/** One term in which a local replica leads its group. */
record LeaderTerm(NodeContext context, Replica replica, LeaderRole role) {
  boolean isCurrent() {
    return role.equals(replica.getLeaderRole());
  }
}
