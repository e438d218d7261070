package dev.coppice.server.write;

import static dev.coppice.server.write.intent.RejectedLeaves.MIN_RETRY_DELAY_NANOS;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.coppice.geometry.TreeNode;
import dev.coppice.protocol.message.ClientMessage.RedirectReply;
import dev.coppice.protocol.rpc.GroupCaller;
import dev.coppice.server.message.CellWriteMessage.CellWrite;
import dev.coppice.server.message.CellWriteMessage.CellWriteReply;
import dev.coppice.server.message.PointChanges;
import dev.coppice.server.message.Watermark;
import dev.coppice.server.replica.PeerContacts;
import dev.coppice.server.replica.restart.CommitWitness;
import dev.coppice.server.runtime.Counters.Counter;
import dev.coppice.server.runtime.NodeContext;
import dev.coppice.server.write.intent.CellMonitor;
import dev.coppice.server.write.intent.CellMonitor.Health;
import dev.coppice.server.write.intent.CellMonitor.ProbeResult;
import dev.coppice.server.write.intent.CellWindows;
import dev.coppice.server.write.intent.IntentBacklog;
import dev.coppice.server.write.intent.IntentTask;
import dev.coppice.server.write.intent.ReadOnlyLeaves;
import dev.coppice.server.write.intent.RejectedLeaves;
import dev.coppice.server.write.relay.CellCaller;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Carries out the intents of all shards that this node leads, in batches per cell. It retries a
 * step for as long as the shard's leader lasts.
 */
public final class CellWriter {
  private static final long CALL_TIMEOUT_NANOS = SECONDS.toNanos(5);

  /**
   * A batch that is not full waits while this many calls are in flight, as in Nagle's algorithm. A
   * full one does not, so that the latency of a cell does not limit its throughput.
   */
  private static final int MAX_PARTIAL_CALL_COUNT = 2;

  /** Bounds the messages that retries repeat. With full batches this is 8 MiB. */
  private static final int MAX_CALL_COUNT = 16;

  /** The steps for one cell. It exists while it has queued steps or calls. */
  private static final class Destination {
    final Deque<IntentTask> tasks = new ArrayDeque<>();
    int callCount;
    boolean isSendScheduled;
    final boolean hasOnlyRemovals;

    final int maxChangeCount;

    Destination(boolean hasOnlyRemovals, int maxChangeCount) {
      this.maxChangeCount = maxChangeCount;
      this.hasOnlyRemovals = hasOnlyRemovals;
    }
  }

  private final NodeContext context;
  private final CellCaller caller;
  private final CommitWitness witness;
  private final CellMonitor monitor;
  private final RejectedLeaves rejectedLeaves;
  private final ReadOnlyLeaves readOnlyLeaves;
  private final IntentBacklog backlog;
  private final CellWindows windows;

  private final Long2ObjectMap<Destination> destinations = new Long2ObjectOpenHashMap<>(0);

  /** The removals for cells with full disks, which must not wait behind refused insertions. */
  private final Long2ObjectMap<Destination> removalDestinations = new Long2ObjectOpenHashMap<>(0);

  public CellWriter(NodeContext context, PeerContacts contacts, CommitWitness witness) {
    this.context = context;
    this.witness = witness;
    caller = new CellCaller(context);
    monitor = new CellMonitor(context.scheduler(), new LeaderProber(contacts));
    rejectedLeaves = new RejectedLeaves(context.scheduler());
    readOnlyLeaves = new ReadOnlyLeaves(context.scheduler(), this::pollCell);
    backlog = new IntentBacklog(context.scheduler());
    windows =
        new CellWindows(
            context.scheduler(),
            label -> BatchBuilder.getMaxRowCount(context, context.map().getCollectionOf(label)));
  }

  CellMonitor getMonitor() {
    return monitor;
  }

  /** See {@link ReadOnlyLeaves#checkHealth} and {@link RejectedLeaves#checkHealth}. */
  Health checkLeafHealth(TreeNode leaf, Runnable onPolled) {
    Health health = rejectedLeaves.checkHealth(leaf);
    Health reported = readOnlyLeaves.checkHealth(leaf, onPolled);
    return health == Health.UNAVAILABLE || reported == Health.AVAILABLE ? health : reported;
  }

  public IntentBacklog getBacklog() {
    return backlog;
  }

  CellWindows getWindows() {
    return windows;
  }

  /** Queues the task's current step. */
  void submitTask(IntentTask task) {
    if (task.owner.isClosed()) {
      return;
    }
    long label = task.routeSteps(context.map().getTree(task.owner.getCollection().id()));
    if (!task.checkRoute()) {
      return;
    }
    backlog.recordStep(task);
    windows.addStep(task, label);
    boolean hasOnlyRemovals = !task.isInsertionDue && monitor.refusesUpserts(label);
    Destination destination =
        getDestinations(hasOnlyRemovals)
            .computeIfAbsent(
                label,
                (long _) ->
                    new Destination(
                        hasOnlyRemovals,
                        PointChanges.getMaxCount(
                            context.tuning().chunkBytes(),
                            task.owner.getCollection().dimension())));
    destination.tasks.add(task);
    scheduleSend(label, destination);
  }

  private Long2ObjectMap<Destination> getDestinations(boolean hasOnlyRemovals) {
    return hasOnlyRemovals ? removalDestinations : destinations;
  }

  private void scheduleSend(long label, Destination destination) {
    if (destination.tasks.isEmpty()) {
      if (destination.callCount == 0) {
        getDestinations(destination.hasOnlyRemovals).remove(label);
      }
    } else if (!destination.isSendScheduled
        && destination.callCount
            < (destination.tasks.size() < destination.maxChangeCount
                ? MAX_PARTIAL_CALL_COUNT
                : MAX_CALL_COUNT)) {
      destination.isSendScheduled = true;
      context.scheduler().defer(() -> sendBatch(label, destination));
    }
  }

  private void sendBatch(long label, Destination destination) {
    destination.isSendScheduled = false;
    var tasks = new ArrayList<IntentTask>();
    PointChanges changes = PointChanges.createMutable();
    var removalIntentVersions = new LongArrayList();
    var maxRemovedVersions = new LinkedHashMap<IntentTask.Owner, Long>();
    long payloadBytes = 0;
    while (tasks.size() < destination.maxChangeCount
        && payloadBytes < context.tuning().chunkBytes()
        && !destination.tasks.isEmpty()) {
      IntentTask task = destination.tasks.remove();
      if (!task.owner.isClosed()) {
        tasks.add(task);
        payloadBytes += task.intent.newPayload().length;
        task.addCurrentStep(changes);
        if (task.isRemovalDue()) {
          removalIntentVersions.add(task.intent.version());
          maxRemovedVersions.merge(task.owner, task.intent.oldVersion(), Math::max);
        }
      }
    }
    if (tasks.isEmpty()) {
      scheduleSend(label, destination);
      return;
    }
    var watermarks = new ArrayList<Watermark>();
    maxRemovedVersions.forEach((owner, version) -> watermarks.add(owner.createWatermark(version)));
    var request =
        new CellWrite(
            label,
            watermarks,
            changes,
            context.map().getRecovery().version(),
            removalIntentVersions.toLongArray());
    destination.callCount++;
    long sentNanos = context.nanoTime();
    caller.sendWrite(
        request,
        sentNanos + CALL_TIMEOUT_NANOS,
        outcome -> {
          destination.callCount--;
          handleOutcome(label, sentNanos, tasks, outcome);
          scheduleSend(label, destination);
        });
    scheduleSend(label, destination);
  }

  private void handleOutcome(
      long label, long sentNanos, List<IntentTask> tasks, GroupCaller.Outcome outcome) {
    var failedTasksByDelay = new TreeMap<Long, List<IntentTask>>();
    if (outcome.reply() instanceof CellWriteReply reply) {
      readOnlyLeaves.recordAnswer(label, outcome.address(), sentNanos, reply.readOnlyLeafIds());
      if (reply.commit() != null) {
        witness.recordCommit(label, reply.commit());
      }
      monitor.recordWriteAnswered(label, sentNanos);
      monitor.setRefusesUpserts(label, reply.refusesUpserts());
      var unownedLeafIds = new LongOpenHashSet(reply.unownedLeafIds());
      var fencedIds = new LongOpenHashSet(reply.fencedIds());
      for (IntentTask task : tasks) {
        windows.recordAnswer(task);
        TreeNode leaf = requireNonNull(task.leaf);
        if (unownedLeafIds.contains(leaf.id())) {
          failedTasksByDelay
              .computeIfAbsent(rejectedLeaves.recordRejection(leaf), _ -> new ArrayList<>())
              .add(task);
          continue;
        }
        rejectedLeaves.recordAcceptance(leaf);
        if (fencedIds.contains(task.intent.id())) {
          task.owner.onStepFenced(task);
        } else if (task.runNextStep()) {
          submitTask(task);
        } else {
          task.complete();
        }
      }
    } else {
      failedTasksByDelay.put(MIN_RETRY_DELAY_NANOS, tasks);
    }
    failedTasksByDelay.forEach(
        (delayNanos, failedTasks) -> {
          context.counters().increment(Counter.WRITE_STALE_ROUTES);
          failedTasks.forEach(task -> task.leaf = null);
          repairMap(outcome.address(), delayNanos, () -> failedTasks.forEach(this::submitTask));
        });
  }

  private void pollCell(long label, @Nullable String address, long delayNanos, Runnable onDone) {
    repairMap(
        address,
        delayNanos,
        () -> {
          if (monitor.checkHealth(label, context.nanoTime(), onDone) == Health.AVAILABLE) {
            onDone.run();
          }
        });
  }

  /** Learns where the leaves went. The delay gives a recipient time to activate them. */
  private void repairMap(@Nullable String address, long delayNanos, Runnable onDone) {
    context
        .synchronizer()
        .sync(
            address == null ? context.synchronizer().chooseAnyAddress() : address,
            () -> context.scheduler().schedule(delayNanos, onDone));
  }

  private final class LeaderProber implements CellMonitor.Prober {
    private final PeerContacts contacts;

    LeaderProber(PeerContacts contacts) {
      this.contacts = contacts;
    }

    @Override
    public void probeCell(long label, long timeoutNanos, Consumer<ProbeResult> onDone) {
      long sentNanos = context.nanoTime();
      caller.probeCell(
          label,
          sentNanos + timeoutNanos,
          outcome -> {
            switch (outcome.reply()) {
              case CellWriteReply reply -> {
                monitor.setRefusesUpserts(label, reply.refusesUpserts());
                readOnlyLeaves.recordAnswer(
                    label, outcome.address(), sentNanos, reply.readOnlyLeafIds());
                onDone.accept(ProbeResult.CONFIRMED);
              }
              case RedirectReply _ ->
                  repairMap(
                      outcome.address(),
                      MIN_RETRY_DELAY_NANOS,
                      () -> onDone.accept(ProbeResult.RETIRED));
              default -> onDone.accept(ProbeResult.TIMED_OUT);
            }
          });
    }

    @Override
    public boolean lacksResponsiveMajority(long label) {
      return contacts.lacksResponsiveMajority(label, CellMonitor.AVAILABLE_NANOS);
    }
  }
}
