package dev.coppice.server.idshard;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.coppice.protocol.message.ClientMessage.OkReply;
import dev.coppice.protocol.message.ClientMessage.RedirectReply;
import dev.coppice.protocol.rpc.GroupCaller;
import dev.coppice.server.message.NodeMessage.CellWrite;
import dev.coppice.server.message.NodeMessage.CellWriteReply;
import dev.coppice.server.message.NodeMessage.QuorumProbe;
import dev.coppice.server.message.PointChanges;
import dev.coppice.server.message.Watermark;
import dev.coppice.server.replica.PeerContacts;
import dev.coppice.server.runtime.Counters.Counter;
import dev.coppice.server.runtime.NodeContext;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Carries out the intents of all shards that this node leads, in batches per cell. It retries a
 * step for as long as the shard's leader lasts, and tracks which cells can take writes.
 */
public final class CellWriter {
  /** Whether a cell can take a write. */
  enum Health {
    AVAILABLE,
    PROBING,
    UNAVAILABLE
  }

  private static final long CALL_TIMEOUT_NANOS = SECONDS.toNanos(5);
  private static final long REROUTE_DELAY_NANOS = MILLISECONDS.toNanos(3);
  private static final int MAX_CALLS_PER_CELL = 2;

  /** How long an answer, or contact with most of its nodes, shows that a cell has a majority. */
  private static final long AVAILABLE_NANOS = MILLISECONDS.toNanos(400);

  /** A probe outlasts an election, so that a failover refuses no write. */
  private static final long PROBE_TIMEOUT_NANOS = MILLISECONDS.toNanos(2500);

  /** How long a failed probe justifies refusals while the next one runs. */
  private static final long UNAVAILABLE_NANOS = PROBE_TIMEOUT_NANOS + SECONDS.toNanos(1);

  /** A failed probe may be outdated, so a refusal also needs a new one to be this overdue. */
  private static final long RECHECK_NANOS = MILLISECONDS.toNanos(300);

  private static final class Destination {
    final Deque<IntentTask> tasks = new ArrayDeque<>();
    final Set<ShardLeader> probeWaiters = new LinkedHashSet<>();
    int callCount;
    boolean isSendScheduled;
    boolean isProbing;
    long probeStartNanos;
    long availableUntilNanos;
    long unavailableUntilNanos;

    /** The time of the first write since the cell's last answer, or 0. */
    long awaitingSinceNanos;

    void wakeProbeWaiters() {
      probeWaiters.forEach(ShardLeader::scheduleAdmission);
      probeWaiters.clear();
    }

    /** Returns whether the last probe failed, or a write is overdue. */
    boolean isSuspected(long nowNanos) {
      return unavailableUntilNanos != 0
          || (awaitingSinceNanos != 0 && nowNanos - awaitingSinceNanos > AVAILABLE_NANOS);
    }
  }

  private final NodeContext context;
  private final PeerContacts contacts;
  private final int maxChangeCount;
  private final Long2ObjectMap<Destination> destinations = new Long2ObjectOpenHashMap<>();

  public CellWriter(NodeContext context, PeerContacts contacts) {
    this.contacts = contacts;
    this.context = context;
    maxChangeCount =
        PointChanges.getMaxCount(context.tuning().chunkBytes(), context.getSettings().dimension());
  }

  /**
   * Returns the cell's health. While it is {@code PROBING}, {@code leader} is woken when that ends.
   */
  Health checkHealth(long label, ShardLeader leader) {
    Destination destination = getDestination(label);
    long nowNanos = context.nanoTime();
    if (nowNanos < destination.availableUntilNanos
        || (!destination.isSuspected(nowNanos)
            && contacts.hasActiveMajority(label, AVAILABLE_NANOS))) {
      return Health.AVAILABLE;
    }
    if (!destination.isProbing) {
      probe(label, destination);
    }
    if (nowNanos < destination.unavailableUntilNanos
        && nowNanos - destination.probeStartNanos >= RECHECK_NANOS) {
      return Health.UNAVAILABLE;
    }
    destination.probeWaiters.add(leader);
    return Health.PROBING;
  }

  /** Queues the task's current step. */
  void submit(IntentTask task) {
    if (task.leader.isClosed()) {
      return;
    }
    long label = task.route(context.map().getTree()).owner();
    Destination destination = getDestination(label);
    destination.tasks.add(task);
    scheduleSend(label, destination);
  }

  private Destination getDestination(long label) {
    return destinations.computeIfAbsent(label, (long _) -> new Destination());
  }

  private void probe(long label, Destination destination) {
    destination.isProbing = true;
    destination.probeStartNanos = context.nanoTime();
    if (destination.probeStartNanos < destination.unavailableUntilNanos) {
      context.scheduler().schedule(RECHECK_NANOS, destination::wakeProbeWaiters);
    }
    Runnable onDone =
        () -> {
          destination.isProbing = false;
          destination.wakeProbeWaiters();
        };
    context
        .caller()
        .callLeader(
            label,
            () -> new QuorumProbe(label),
            context.nanoTime() + PROBE_TIMEOUT_NANOS,
            outcome -> {
              if (outcome.reply() instanceof RedirectReply) {
                repairMap(outcome.address(), onDone);
                return;
              }
              if (outcome.reply() instanceof OkReply) {
                markAvailable(destination);
              } else if (destination.availableUntilNanos <= destination.probeStartNanos) {
                // No write has succeeded since the probe started.
                destination.unavailableUntilNanos = context.nanoTime() + UNAVAILABLE_NANOS;
              }
              onDone.run();
            });
  }

  private void markAvailable(Destination destination) {
    destination.availableUntilNanos = context.nanoTime() + AVAILABLE_NANOS;
    destination.unavailableUntilNanos = 0;
  }

  private void scheduleSend(long label, Destination destination) {
    if (!destination.isSendScheduled
        && destination.callCount < MAX_CALLS_PER_CELL
        && !destination.tasks.isEmpty()) {
      destination.isSendScheduled = true;
      context.scheduler().defer(() -> send(label, destination));
    }
  }

  private void send(long label, Destination destination) {
    destination.isSendScheduled = false;
    var tasks = new ArrayList<IntentTask>();
    PointChanges changes = PointChanges.createMutable();
    var maxRemovedVersions = new LinkedHashMap<IdShard, Long>();
    while (tasks.size() < maxChangeCount && !destination.tasks.isEmpty()) {
      IntentTask task = destination.tasks.remove();
      if (!task.leader.isClosed()) {
        tasks.add(task);
        task.addCurrentStep(changes);
        if (task.isRemovalDue()) {
          maxRemovedVersions.merge(task.leader.getShard(), task.intent.oldVersion(), Math::max);
        }
      }
    }
    if (tasks.isEmpty()) {
      return;
    }
    var watermarks = new ArrayList<Watermark>();
    maxRemovedVersions.forEach((shard, version) -> watermarks.add(shard.createWatermark(version)));
    var request = new CellWrite(label, watermarks, changes);
    destination.callCount++;
    if (destination.awaitingSinceNanos == 0) {
      destination.awaitingSinceNanos = context.nanoTime();
    }
    context
        .caller()
        .callLeader(
            label,
            () -> request,
            context.nanoTime() + CALL_TIMEOUT_NANOS,
            outcome -> {
              destination.callCount--;
              handleOutcome(destination, tasks, outcome);
              scheduleSend(label, destination);
            });
    scheduleSend(label, destination);
  }

  private void handleOutcome(
      Destination destination, List<IntentTask> tasks, GroupCaller.Outcome outcome) {
    List<IntentTask> failedTasks = tasks;
    if (outcome.reply() instanceof CellWriteReply reply) {
      markAvailable(destination);
      destination.awaitingSinceNanos = 0;
      var unownedLeafIds = new LongOpenHashSet(reply.unownedLeafIds());
      failedTasks = new ArrayList<>();
      for (IntentTask task : tasks) {
        if (unownedLeafIds.contains(requireNonNull(task.leaf).id())) {
          failedTasks.add(task);
        } else if (task.advance()) {
          submit(task);
        } else {
          task.leader.onTaskDone(task);
        }
      }
    }
    if (!failedTasks.isEmpty()) {
      context.counters().increment(Counter.WRITE_STALE_ROUTES);
      List<IntentTask> retriedTasks = failedTasks;
      retriedTasks.forEach(task -> task.leaf = null);
      repairMap(outcome.address(), () -> retriedTasks.forEach(this::submit));
    }
  }

  /** Learns where the leaves went. The delay gives a recipient time to activate them. */
  private void repairMap(@Nullable String address, Runnable onDone) {
    context
        .synchronizer()
        .sync(
            address == null ? context.synchronizer().chooseAnyAddress() : address,
            () -> context.scheduler().schedule(REROUTE_DELAY_NANOS, onDone));
  }
}
