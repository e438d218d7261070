package dev.coppice.server.replica;

import dev.coppice.index.PointStore;
import java.util.List;

/** Creates the parts of a replica that depend on the kind of group. */
public interface GroupFactory {
  /**
   * Creates a state machine; {@code metadata} and {@code stores} are empty before the first entry.
   */
  StateMachine createMachine(long groupId, byte[] metadata, List<PointStore> stores);

  LeaderRole createLeaderRole(Replica replica);
}
