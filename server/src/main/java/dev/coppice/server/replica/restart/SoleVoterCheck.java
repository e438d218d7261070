package dev.coppice.server.replica.restart;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.coppice.protocol.cluster.Fact;
import dev.coppice.protocol.cluster.Fact.NodeRecord;
import dev.coppice.protocol.cluster.Fact.Placement;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.protocol.message.Message;
import dev.coppice.server.message.MembershipMessage.JoinReply;
import dev.coppice.server.message.MembershipMessage.JoinRequest;
import dev.coppice.server.replica.Replica;
import dev.coppice.server.replica.ReplicaSet;
import dev.coppice.server.runtime.NodeContext;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds out whether a node that restarts as the sole voter of a group has an old disk. No quorum
 * can reveal that, because the node is a quorum by itself.
 *
 * <p>A sole voter commits each change of its group. So another node's placement that is newer than
 * the replica's configuration proves a rollback. The node asks every address that it knows for its
 * map, for as long as it is a sole voter, and listens for members before it leads.
 *
 * <p>Silence proves nothing. So unless the node is standalone, or its machine shows that the disk
 * is intact, it leads only once every seed and another node have answered, or an operator consents.
 */
public final class SoleVoterCheck {
  private static final Logger LOGGER = LoggerFactory.getLogger(SoleVoterCheck.class);
  private static final long TIMEOUT_NANOS = SECONDS.toNanos(5);

  /** Keeps {@code Rpc} from ending a call to a slow peer within 1.6 s. */
  private static final int FAILURE_COUNT = 4;

  private final ReplicaSet replicas;
  private final NodeContext context;

  /** The nodes whose maps had no newer placement. */
  private final LongSet checkedNodeIds = new LongOpenHashSet();

  private final Set<String> checkedAddresses = new HashSet<>();

  /** Includes the addresses of empty nodes, and those that lead to this node. */
  private final Set<String> answeredAddresses = new HashSet<>();

  private final Set<String> pendingAddresses = new HashSet<>();
  private List<String> seeds = List.of();
  private Runnable onOutdated = () -> {};
  private boolean isActive;
  private boolean isOutdated;
  private boolean needsAnswers = true;
  private boolean hasOtherNodeAnswered;
  private boolean hasListened;
  private long listenNanos;
  private long listenEndNanos = Long.MAX_VALUE;

  /** The calls to addresses that were known before the end of the listening period. */
  private int awaitedCallCount;

  public SoleVoterCheck(ReplicaSet replicas) {
    this.replicas = replicas;
    context = replicas.context;
    isActive = !replicas.store.isFirstRun();
  }

  /**
   * Call it once the replicas of the disk have started.
   *
   * @param newListenNanos the time within which running members announce themselves
   * @param newOnOutdated must stop the node, set its data aside and start a new node
   */
  public void start(
      List<String> newSeeds, boolean isStandalone, long newListenNanos, Runnable newOnOutdated) {
    needsAnswers =
        !isStandalone
            && replicas.getAll().stream()
                .filter(Replica::isRecovering)
                .noneMatch(replica -> replica.getRaft().getIntactIndex() > 0);
    listenNanos = newListenNanos;
    seeds = newSeeds;
    onOutdated = newOnOutdated;
    listenEndNanos = context.nanoTime() + listenNanos;
    tick();
  }

  /** Asks the nodes that have not answered yet. Call it about twice a second. */
  public void tick() {
    isActive = isActive && replicas.getAll().stream().anyMatch(SoleVoterCheck::isSoleVoter);
    if (!isActive) {
      return;
    }
    seeds.stream().filter(seed -> !checkedAddresses.contains(seed)).forEach(this::askAddress);
    for (NodeRecord node : List.copyOf(context.map().getNodes())) {
      // A new node may run at the address of an evicted one.
      if (!checkedAddresses.contains(node.address())
          || (context.map().getAddress(node.nodeId()) != null && !isChecked(node.nodeId()))) {
        askAddress(node.address());
      }
    }
  }

  /** Checks the map of a node that has announced itself, although this node may not know it. */
  public void checkAnnouncer(NodeRecord node) {
    if (isActive && !isChecked(node.nodeId())) {
      extendListening(node.nodeId());
      askAddress(node.address());
    }
  }

  /** Returns whether {@code replica} may win an election. */
  public boolean mayLead(Replica replica) {
    if (!isGuarded(replica)) {
      return true;
    }
    hasListened |= context.nanoTime() >= listenEndNanos && awaitedCallCount == 0;
    return hasListened && !isOutdated && !awaitsSeeds(replica);
  }

  /** Returns whether only further answers, or an operator, can let the replica lead. */
  public boolean awaitsSeeds(Replica replica) {
    return needsAnswers
        && hasListened
        && isGuarded(replica)
        && replica.isRecovering()
        && !replica.isDemotedVoterCheckSkipped()
        && !(hasOtherNodeAnswered
            && seeds.stream()
                .allMatch(seed -> context.rpc().isLocal(seed) || answeredAddresses.contains(seed)));
  }

  /**
   * Returns whether {@code replica} may send a Raft message to the node. One from a second history
   * would halt the replicas of the true one.
   */
  public boolean maySend(Replica replica, long nodeId) {
    return !isGuarded(replica) || (!isOutdated && isChecked(nodeId));
  }

  /** Returns whether {@code replica} may take a Raft message from the node. */
  public boolean acceptMessage(Replica replica, long nodeId) {
    boolean isAccepted = maySend(replica, nodeId);
    if (!isAccepted) {
      extendListening(nodeId);
    }
    return isAccepted;
  }

  /**
   * Returns whether the disk is known to be old, and stops the node if {@code placement} shows it.
   */
  public boolean detectRollback(Placement placement) {
    Replica replica =
        isActive && isStarted() && !isOutdated ? replicas.find(placement.groupId()) : null;
    if (replica != null
        && isSoleVoter(replica)
        && !placement.isRetired()
        && placement.version() > replica.getRaft().getConfiguration().version()) {
      isOutdated = true;
      LOGGER.error(
          "The data directory is an old copy: it is the sole voter of {} at version={}, but the"
              + " cluster has version={}. The node sets its data aside and rejoins as a new node.",
          Ids.formatGroup(placement.groupId()),
          replica.getRaft().getConfiguration().version(),
          placement.version());
      onOutdated.run();
    }
    return isOutdated;
  }

  public boolean isOutdated() {
    return isOutdated;
  }

  private boolean isStarted() {
    return listenEndNanos != Long.MAX_VALUE;
  }

  private boolean isGuarded(Replica replica) {
    return isActive && isSoleVoter(replica);
  }

  private static boolean isSoleVoter(Replica replica) {
    return !replica.isHalted() && replica.getRaft().isSoleVoter();
  }

  private boolean isChecked(long nodeId) {
    return nodeId == context.nodeId() || checkedNodeIds.contains(nodeId);
  }

  /** The node does not begin to lead while a member calls whose map it has not seen. */
  private void extendListening(long nodeId) {
    if (!isEvicted(nodeId) && isStarted()) {
      listenEndNanos = context.nanoTime() + listenNanos;
    }
  }

  private void askAddress(String address) {
    if (context.rpc().isLocal(address) || !pendingAddresses.add(address)) {
      return;
    }
    int awaitedCount = context.nanoTime() < listenEndNanos ? 1 : 0;
    awaitedCallCount += awaitedCount;
    context
        .rpc()
        .call(
            address,
            new JoinRequest(/* isProbe= */ true),
            TIMEOUT_NANOS,
            FAILURE_COUNT,
            reply -> {
              pendingAddresses.remove(address);
              awaitedCallCount -= awaitedCount;
              handleReply(address, reply);
            });
  }

  private void handleReply(String address, Message reply) {
    if (!(reply instanceof JoinReply join)) {
      return;
    }
    // An evicted node knows nothing of the later history.
    if (!isEvicted(join.node().nodeId())) {
      answeredAddresses.add(address);
      hasOtherNodeAnswered |= join.node().nodeId() != context.nodeId();
    }
    if (join.map() == null) {
      return;
    }
    List<Fact> facts = join.map().facts();
    // A map that lacks one of this node's evictions is from the other side of a repair.
    if (facts.stream()
        .anyMatch(
            fact ->
                fact instanceof NodeRecord node && !node.isEvicted() && isEvicted(node.nodeId()))) {
      if (isEvicted(join.node().nodeId())) {
        // Its successor will announce itself, or answer after a restart of this node.
        checkedAddresses.add(address);
        return;
      }
    } else {
      facts.forEach(this::checkFact);
    }
    checkedAddresses.add(address);
    checkedNodeIds.add(join.node().nodeId());
  }

  private void checkFact(Fact fact) {
    if (fact instanceof Placement placement) {
      detectRollback(placement);
    } else if (fact instanceof NodeRecord node
        && node.nodeId() == context.nodeId()
        && node.isEvicted()) {
      context.map().learnFacts(List.of(node));
    }
  }

  private boolean isEvicted(long nodeId) {
    NodeRecord node = context.map().getNode(nodeId);
    return node != null && node.isEvicted();
  }
}
