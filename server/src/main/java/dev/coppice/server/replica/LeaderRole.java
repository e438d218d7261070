package dev.coppice.server.replica;

import dev.coppice.protocol.rpc.Request;

/** What a replica does while it leads. One instance lasts for one term. */
public interface LeaderRole {
  void handleRequest(Request request);

  /** Runs about twice a second. */
  default void tick() {}

  /** Ends the role. Proposals that are still open then fail. */
  void close();
}
