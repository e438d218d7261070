package dev.coppice.server.replica;

import dev.coppice.index.CorruptSegmentException;
import dev.coppice.protocol.cluster.Fact.Placement;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.raft.RaftNode;
import dev.coppice.raft.state.Configuration;
import dev.coppice.raft.state.Entry;
import dev.coppice.raft.state.HardState;
import dev.coppice.raft.state.PersistentState;
import dev.coppice.server.replica.restart.GroupFounder;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;

/** What a repair does to the local replicas of lost groups. */
public final class GroupReplacer {
  /**
   * Exceeds the membership changes that a lost group can have made without any node's knowledge.
   */
  public static final long PLACEMENT_VERSION_GAP = 1000;

  /**
   * A new group's first term is its placement version shifted by this. It exceeds every term of the
   * group that it replaces, because the planner ignores a leader whose term is below a known one.
   */
  private static final int FIRST_TERM_SHIFT = 32;

  private final ReplicaSet replicas;

  public GroupReplacer(ReplicaSet replicas) {
    this.replicas = replicas;
  }

  /** Returns the index of the last entry that the replica's state machine reflects. */
  public static long getAppliedIndex(Replica replica) {
    return replica.getRaft().getAppliedIndex();
  }

  /** Returns the index of the last entry in the replica's log. */
  public static long getLastIndex(Replica replica) {
    return replica.getRaft().getLastIndex();
  }

  /** Stops the local replica permanently, and keeps its data. The next flush logs that. */
  public void haltReplica(long groupId) {
    Replica replica = replicas.find(groupId);
    if (replica != null) {
      replica.halt();
    }
  }

  /** Returns the version of the newest configuration in the replica's log. */
  public static long getConfigurationVersion(Replica replica) {
    return replica.getRaft().getConfiguration().version();
  }

  /** Returns the voters that count in quorums under the newest configuration in the log. */
  public static Placement getLatestPlacement(Replica replica) {
    return createPlacement(replica, replica.getRaft().getConfiguration());
  }

  /** The same for the newest configuration that is known to be committed. */
  public static Placement getCommittedPlacement(Replica replica) {
    return createPlacement(replica, replica.getRaft().getCommittedConfiguration());
  }

  private static Placement createPlacement(Replica replica, Configuration configuration) {
    return new Placement(
        replica.getGroupId(),
        configuration.version(),
        Ids.getNodeIds(configuration.voters()),
        new long[0]);
  }

  /**
   * Returns 0 if the group of {@code term} has replaced no other. Otherwise the result is at most
   * the placement version of that replacement, and above that of any earlier one. The random terms
   * of releases up to 0.6.0 carry into the bits of the version once in about 8,192 elections, which
   * the gap between two replacements absorbs.
   */
  public static long getMinReplacementVersion(long term) {
    return Math.max(0, (term >>> FIRST_TERM_SHIFT) - PLACEMENT_VERSION_GAP + 1);
  }

  /** Returns whether {@code term} is of a group that precedes the one of {@code laterTerm}. */
  public static boolean isReplaced(long term, long laterTerm) {
    return term >>> FIRST_TERM_SHIFT < getMinReplacementVersion(laterTerm);
  }

  public static HaltedReplica getHaltedState(Replica replica) {
    RaftNode raft = replica.getRaft();
    return new HaltedReplica(
        replica.getGroupId(), raft.getMemberId(), raft.getPersistentState(), replica.getMachine());
  }

  /**
   * Applies a halted replica's log up to its commit index, or to the last command that {@code
   * isCommitted} accepts. The replica may close.
   */
  public static void applyLog(Replica replica, Predicate<byte[]> isCommitted) {
    RaftNode raft = replica.getRaft();
    long index =
        raft.getPersistentState().entries().stream()
            .filter(entry -> entry.command().length > 0 && isCommitted.test(entry.command()))
            .mapToLong(Entry::index)
            .reduce(raft.getCommitIndex(), Math::max);
    try {
      raft.applyHaltedLog(index);
    } catch (CorruptSegmentException e) {
      replica.dropAsCorrupt(e);
    }
  }

  public void removeReplica(Replica replica) {
    replicas.remove(replica);
  }

  /**
   * Removes the local replica of an earlier Raft group with the id of {@code placement}, and starts
   * that of the new group if this node is a voter. The new members have the placement's version as
   * their incarnation, so no message of the earlier group addresses them.
   *
   * @param firstCommand unless empty, precedes the entries of the first leader
   */
  public void replaceReplica(Placement placement, byte[] firstCommand) {
    long groupId = placement.groupId();
    long memberId = GroupFounder.createMemberId(replicas.context.nodeId(), placement.version());
    Replica existing = replicas.find(groupId);
    if (existing != null && existing.getRaft().getMemberId() < memberId) {
      replicas.remove(existing);
      existing = null;
    }
    replicas.context.map().learnFacts(List.of(placement));
    if (!placement.hasNode(replicas.context.nodeId())
        || replicas.store.isRemoved(groupId, memberId)) {
      return;
    }
    PersistentState state = createFirstState(placement, firstCommand);
    boolean isIntact =
        existing == null
            ? replicas.getFounder().takeProof(groupId, memberId)
            : !existing.isRecovering();
    if (existing != null) {
      // Another voter's first message has created an empty replica. Only one with the first state
      // can campaign, so it is replaced unless an election has begun.
      RaftNode raft = existing.getRaft();
      if (raft.getMemberId() != memberId
          || raft.getConfiguration().version() > 0
          || raft.getTerm() > state.hardState().term()) {
        return;
      }
      existing.close();
    }
    Replica replica =
        replicas.startReplica(
            groupId, memberId, state, new byte[0], List.of(), Attachments.Stores.NONE);
    replica.writeCheckpoint();
    if (isIntact) {
      replica.trustDisk();
    }
    replica.probeLeader();
  }

  private static PersistentState createFirstState(Placement placement, byte[] firstCommand) {
    long[] voters =
        Arrays.stream(placement.voterNodeIds())
            .map(nodeId -> GroupFounder.createMemberId(nodeId, placement.version()))
            .toArray();
    PersistentState state =
        PersistentState.createBootstrap(
            new Configuration(placement.version(), voters, new long[0]));
    var hardState =
        new HardState(
            placement.version() << FIRST_TERM_SHIFT,
            0,
            state.hardState().commitIndex(),
            false,
            false);
    if (firstCommand.length == 0) {
      return new PersistentState(hardState, state.snapshot(), state.entries());
    }
    Entry first = state.entries().getFirst();
    var second = new Entry(first.term(), first.index() + 1, firstCommand, null);
    return new PersistentState(hardState, state.snapshot(), List.of(first, second));
  }
}
