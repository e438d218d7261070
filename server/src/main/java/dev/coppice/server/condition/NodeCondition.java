package dev.coppice.server.condition;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.coppice.protocol.message.ClientMessage.PingReply;
import dev.coppice.protocol.message.ClientMessage.PingRequest;
import dev.coppice.protocol.rpc.Rpc;
import dev.coppice.server.runtime.Counters.Counter;
import dev.coppice.server.runtime.NodeContext;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * How much load this node asks for. Callers learn that from the ping which they send to any node
 * that answers late or has reconnected, and the planner from the node's reports. It is only advice:
 * the node serves whatever arrives.
 */
public final class NodeCondition implements Rpc.Condition {
  /** The condition of a node that has not opened its replicas yet. */
  public static final Rpc.Condition STARTING =
      new Rpc.Condition() {
        @Override
        public float getAvoidedShare() {
          return 1;
        }
      };

  private static final Logger LOGGER = LoggerFactory.getLogger(NodeCondition.class);
  private static final long IDLE_INTERVAL_NANOS = MILLISECONDS.toNanos(500);
  private static final long SUSPECT_INTERVAL_NANOS = MILLISECONDS.toNanos(100);

  /** After a longer pause, the node has to catch up. */
  private static final long MAX_HARMLESS_PAUSE_NANOS = SECONDS.toNanos(1);

  private static final long FITNESS_LIFETIME_NANOS = SECONDS.toNanos(3);

  private static final double BUSY_LOOP_UTILIZATION = 0.25;
  private static final double BUSY_PROCESS_UTILIZATION = 0.5;

  /** Totals since the start. */
  private record Usage(long timeNanos, long loopRunnableNanos, long processCpuNanos) {}

  private final NodeContext context;
  private final double cpuCapacity;
  private final SlownessDetector detector;
  private final LoadRamp ramp = new LoadRamp();
  private final Long2LongMap fitUntilNanosByNodeId = new Long2LongOpenHashMap();
  private final LongSet pingedNodeIds = new LongOpenHashSet();
  private Runnable onSlownessChange = () -> {};
  private long dueNanos = Long.MAX_VALUE;
  private Usage lastRoundUsage = new Usage(0, 0, 0);

  public NodeCondition(NodeContext context, double cpuCapacity) {
    this.context = context;
    this.cpuCapacity = cpuCapacity;
    detector = new SlownessDetector(context);
  }

  /** Call it when the node begins to serve. */
  public void start(boolean isCold, Runnable newOnSlownessChange) {
    onSlownessChange = newOnSlownessChange;
    if (isCold) {
      ramp.restart(context.nanoTime());
    }
    context.rpc().setCondition(this);
    context.rpc().setLateReplyListener(detector::recordLateReply);
    lastRoundUsage = readUsage();
    scheduleRound();
  }

  /** Returns whether the node stalls or loses packets. Thread-safe. */
  public boolean isSlow() {
    return detector.isSlow();
  }

  @Override
  public boolean isDelayed() {
    return detector.isDelayed();
  }

  /** The pings that have arrived during a pause can precede the round that notices it. */
  @Override
  public float getAvoidedShare() {
    return hasJustResumed() ? 1 : (float) (1 - ramp.getShare());
  }

  /** Returns whether another node has just said that it takes load, and asks it again. */
  public boolean pollFitness(long nodeId) {
    String address = context.map().getAddress(nodeId);
    if (address != null && pingedNodeIds.add(nodeId)) {
      context
          .rpc()
          .call(
              address,
              new PingRequest(),
              FITNESS_LIFETIME_NANOS,
              /* failureCount= */ 6,
              reply -> {
                pingedNodeIds.remove(nodeId);
                boolean isFit = reply instanceof PingReply ping && ping.avoidedShare() < 1;
                fitUntilNanosByNodeId.put(
                    nodeId, isFit ? context.nanoTime() + FITNESS_LIFETIME_NANOS : 0);
              });
    }
    return context.nanoTime() < fitUntilNanosByNodeId.get(nodeId);
  }

  private boolean hasJustResumed() {
    return context.nanoTime() - MAX_HARMLESS_PAUSE_NANOS > dueNanos && !wasBusy(readUsage());
  }

  private Usage readUsage() {
    return new Usage(
        context.nanoTime(),
        context.workers().getLoopRunnableNanos(),
        context.workers().getProcessCpuNanos());
  }

  private boolean wasBusy(Usage usage) {
    long nanos = usage.timeNanos() - lastRoundUsage.timeNanos();
    return usage.loopRunnableNanos() - lastRoundUsage.loopRunnableNanos()
            > BUSY_LOOP_UTILIZATION * nanos
        || usage.processCpuNanos() - lastRoundUsage.processCpuNanos()
            > BUSY_PROCESS_UTILIZATION * cpuCapacity * nanos;
  }

  /** The interval is random, because a fixed one could keep missing periodic stalls. */
  private void scheduleRound() {
    long meanNanos =
        detector.isSuspect() || ramp.getShare() < 1 ? SUSPECT_INTERVAL_NANOS : IDLE_INTERVAL_NANOS;
    long intervalNanos = context.scheduler().getRandom().nextLong(meanNanos / 2, meanNanos * 3 / 2);
    dueNanos = context.nanoTime() + intervalNanos;
    context.scheduler().schedule(intervalNanos, this::runRound);
  }

  private void runRound() {
    long nowNanos = context.nanoTime();
    long lagNanos = Math.max(nowNanos - dueNanos, context.rpc().getInputDelayNanos());
    boolean wasSlow = isSlow();
    Usage usage = readUsage();
    detector.runRound(dueNanos, lagNanos, wasBusy(usage));
    if (isSlow() || hasJustResumed()) {
      ramp.restart(nowNanos);
    } else {
      ramp.recordDelay(
          Math.max(lagNanos, MICROSECONDS.toNanos(context.rpc().getLocalLoad())), nowNanos);
    }
    if (isSlow() != wasSlow) {
      reportChange();
    }
    lastRoundUsage = usage;
    scheduleRound();
  }

  private void reportChange() {
    if (isSlow()) {
      context.counters().increment(Counter.SLOW_PERIODS);
      LOGGER.warn(
          "This node is slow, and gives up its leaderships and queries. Its process stalls, or its"
              + " network loses packets; its timers have been late by {} ms in the last 6 s.",
          NANOSECONDS.toMillis(detector.computeLagNanos()));
    } else {
      LOGGER.info("This node is no longer slow");
    }
    onSlownessChange.run();
  }
}
