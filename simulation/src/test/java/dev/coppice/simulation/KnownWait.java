package dev.coppice.simulation;

import dev.coppice.protocol.cluster.Ids;
import dev.coppice.server.replica.Replica;
import java.util.Locale;

/**
 * The known issues in which a group waits for an operator although at most one node has lost data.
 * A seed that meets one is an expected failure. It goes on with trusted disks, so that the other
 * checks still apply.
 */
enum KnownWait {
  /** One voter has lost its replica, and another has rebooted before the first one's demotion. */
  REBOOT_BESIDE_LOST_VOTER,
  /** Of two active voters, one has lost its replica and the other has restarted. */
  RESTART_BESIDE_LOST_SECOND_VOTER,
  /** One voter has lost its replica, and another has restarted before it knew any commit. */
  RESTART_BEFORE_FIRST_COMMIT,
  /** One voter has lost its replica, and all other nodes restarted before their first lease. */
  RESTARTS_BEFORE_FIRST_LEASE,
  /** All active voters have rebooted, and a demoted one is still absent. */
  REBOOTS_BESIDE_DEMOTED_VOTER;

  private static final String COUNTER_PREFIX = "known_wait";

  /** Records the expected failure, and trusts the disk of {@code replica}. */
  void releaseReplica(Environment environment, SimulatedMachine machine, Replica replica) {
    environment.writeTrace(
        "%s address=%s %s"
            .formatted(this, machine.getAddress(), Ids.formatGroup(replica.getGroupId())));
    environment.coverage().increment(COUNTER_PREFIX, this);
    machine.getProcess().execute(replica::trustDisk);
  }

  boolean hasOccurred(Coverage coverage) {
    return coverage.getCount(COUNTER_PREFIX + "_" + name().toLowerCase(Locale.ROOT)) > 0;
  }
}
