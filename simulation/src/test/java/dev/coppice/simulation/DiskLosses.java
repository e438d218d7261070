package dev.coppice.simulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.coppice.protocol.cluster.Ids;
import dev.coppice.server.replica.GroupReplacer;
import dev.coppice.server.replica.Replica;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Set;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a run within the fault bound, and detects the {@link KnownWait}s that follow a loss.
 *
 * <p>A machine may lose synced data once the previous one to do so reports that it has recovered,
 * which is what an operator sees. A wait is known only if an injected loss has left one of the
 * group's replicas without data, and another is recovering in one of those cases. Any other wait
 * fails the run.
 */
final class DiskLosses {
  private static final long POLL_INTERVAL_NANOS = MILLISECONDS.toNanos(500);
  private static final long OPERATOR_DELAY_NANOS = SECONDS.toNanos(3);

  private final Environment environment;
  private final SimulatedCluster cluster;
  private final LongSupplier getFaultEndNanos;

  /** The machine that last lost data. */
  private @Nullable SimulatedMachine victim;

  /** The victim's node id before the loss. A successor on the same machine is another voter. */
  private long victimNodeId;

  /** The node ids that have lost data at some time. An old disk can bring any of them back. */
  private final Set<Long> damagedNodeIds = new HashSet<>();

  /** The victim has a damaged segment file, which it may find at any later time. */
  private boolean isDamageLatent;

  DiskLosses(Environment environment, SimulatedCluster cluster, LongSupplier getFaultEndNanos) {
    this.environment = environment;
    this.cluster = cluster;
    this.getFaultEndNanos = getFaultEndNanos;
  }

  boolean mayLoseData(SimulatedMachine target) {
    return environment.parameters().nodeCount() >= 2
        && target.isReady()
        && (victim == null
            || target.getNodeId() == victimNodeId
            || (victim.isRecovered() && !isDamageLatent));
  }

  void recordLoss(Fault fault, SimulatedMachine target, long nodeId) {
    if (victim == null) {
      releaseWaitingGroups();
    } else {
      environment.coverage().increment("repeated_disk_losses");
    }
    victim = target;
    victimNodeId = nodeId;
    damagedNodeIds.add(nodeId);
    isDamageLatent |=
        fault == Fault.CORRUPT_SEGMENT
            || fault == Fault.CORRUPT_OPEN_SEGMENT
            || fault == Fault.CORRUPT_LOG;
  }

  private void releaseWaitingGroups() {
    EventQueue events = environment.events();
    events.schedule(POLL_INTERVAL_NANOS, this::releaseWaitingGroups);
    if (events.getNowNanos() < getFaultEndNanos.getAsLong() + OPERATOR_DELAY_NANOS) {
      return;
    }
    cluster.getReadyMachines().stream()
        .flatMap(machine -> machine.getReplicas().stream())
        .filter(
            replica ->
                Arrays.stream(replica.getAwaitedNodeIds())
                    .filter(damagedNodeIds::contains)
                    .anyMatch(nodeId -> hasNoData(nodeId, replica.getGroupId())))
        .mapToLong(Replica::getGroupId)
        .distinct()
        .forEach(this::releaseKnownWait);
  }

  private void releaseKnownWait(long groupId) {
    KnownWait knownWait = findKnownWait(groupId);
    if (knownWait == null) {
      return;
    }
    for (SimulatedMachine machine : cluster.getReadyMachines()) {
      boolean isIntact = !machine.equals(victim) || !damagedNodeIds.contains(machine.getNodeId());
      Replica replica = machine.findReplica(groupId);
      if (isIntact && replica != null && replica.isRecovering()) {
        knownWait.releaseReplica(environment, machine, replica);
      }
    }
  }

  private @Nullable KnownWait findKnownWait(long groupId) {
    for (SimulatedMachine machine : cluster.getReadyMachines()) {
      Replica replica = machine.findReplica(groupId);
      if (machine.hasCrashed() && replica != null && replica.isRecovering() && !replica.isEmpty()) {
        // Until a promotion is committed, a quorum also needs the two earlier voters.
        if (replica.getVoterNodeIds().length == 2
            || GroupReplacer.getCommittedPlacement(replica).getActiveVoterNodeIds().length == 2) {
          return KnownWait.RESTART_BESIDE_LOST_SECOND_VOTER;
        }
        if (machine.hasRebootedSinceRecovery()) {
          return KnownWait.REBOOT_BESIDE_LOST_VOTER;
        }
        if (Ids.isCell(groupId) && !machine.hasCommittedBeforeCrash(groupId)) {
          return KnownWait.RESTART_BEFORE_FIRST_COMMIT;
        }
      }
    }
    return cluster.getMachines().stream()
            .filter(machine -> !machine.equals(victim))
            .allMatch(machine -> machine.hasCrashed() && !machine.hasHeldMembershipLease())
        ? KnownWait.RESTARTS_BEFORE_FIRST_LEASE
        : null;
  }

  private boolean hasNoData(long nodeId, long groupId) {
    return cluster.getReadyMachines().stream()
        .filter(machine -> machine.getNodeId() == nodeId)
        .map(machine -> machine.findReplica(groupId))
        .allMatch(replica -> replica == null || replica.isEmpty());
  }
}
