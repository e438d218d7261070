package dev.coppice.server.confirmation;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.coppice.raft.ProbeAnswer;
import dev.coppice.raft.ProbeState;
import dev.coppice.server.message.ScanMessage.ReadProbe;
import dev.coppice.server.message.ScanMessage.ReadProbeReply;
import dev.coppice.server.replica.ProbeStates;
import dev.coppice.server.replica.restart.InstanceCheck;
import dev.coppice.server.runtime.Counters.Counter;
import dev.coppice.server.runtime.NodeContext;
import java.util.ArrayList;

/**
 * Answers the probes that one event loop reads, and tells read replicas how often to probe. That
 * bounds the work of a hot cell's voters, however many read replicas the cell has.
 */
public final class ProbeResponder {
  /** The interval is adjusted so that probes take at most this share of the loop's time. */
  private static final double MAX_SHARE = 0.2;

  /** Bounds the work that is attributed to the few probes of a loop that does something else. */
  private static final long MAX_PROBE_NANOS = MILLISECONDS.toNanos(1);

  private static final long MIN_INTERVAL_NANOS = MICROSECONDS.toNanos(250);
  private static final long MAX_INTERVAL_NANOS = MILLISECONDS.toNanos(500);
  private static final double MAX_GROWTH_FACTOR = 4;
  private static final long MIN_PERIOD_NANOS = MILLISECONDS.toNanos(50);

  private final NodeContext context;
  private final ProbeStates states;
  private long intervalNanos;
  private long periodStartNanos;
  private long messageNanosAtStart;
  private long scanCountAtStart;
  private int probeCount;

  public ProbeResponder(NodeContext context, ProbeStates states) {
    this.context = context;
    this.states = states;
  }

  public ReadProbeReply answerProbe(ReadProbe probe) {
    probeCount++;
    long nowNanos = context.nanoTime();
    // A change shows only once every sender has probed again.
    if (nowNanos - periodStartNanos >= Math.max(MIN_PERIOD_NANOS, 2 * intervalNanos)) {
      adjustInterval(nowNanos);
    }
    InstanceCheck instanceCheck = states.getInstanceCheck();
    instanceCheck.checkStamp(probe.stamp());
    var answers = new ArrayList<ProbeAnswer>(probe.labels().length);
    for (long label : probe.labels()) {
      ProbeState state = states.findState(label);
      answers.add(state == null ? ProbeAnswer.NONE : state.answer());
    }
    return new ReadProbeReply(
        answers, intervalNanos, instanceCheck.createReplyStamp(probe.stamp().runId()));
  }

  /** The loop's time outside of scans is taken to be spent equally on each probe and each scan. */
  private void adjustInterval(long nowNanos) {
    long messageNanos =
        context.workers().getLoopBusyNanos() - context.counters().get(Counter.SCAN_NANOS);
    long scanCount = context.counters().get(Counter.SCANS);
    long probeNanos =
        Math.clamp(
            (messageNanos - messageNanosAtStart) / (probeCount + scanCount - scanCountAtStart),
            0,
            MAX_PROBE_NANOS);
    double share = (double) probeNanos * probeCount / (nowNanos - periodStartNanos);
    // The square root damps the changes, because the senders follow them late.
    double newIntervalNanos =
        Math.max(intervalNanos, MIN_INTERVAL_NANOS)
            * Math.min(Math.sqrt(share / MAX_SHARE), MAX_GROWTH_FACTOR);
    intervalNanos =
        newIntervalNanos < MIN_INTERVAL_NANOS
            ? 0
            : Math.min((long) newIntervalNanos, MAX_INTERVAL_NANOS);
    periodStartNanos = nowNanos;
    messageNanosAtStart = messageNanos;
    scanCountAtStart = scanCount;
    probeCount = 0;
  }
}
