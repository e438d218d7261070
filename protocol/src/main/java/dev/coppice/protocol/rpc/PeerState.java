package dev.coppice.protocol.rpc;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.coppice.protocol.message.ClientMessage.PingReply;
import dev.coppice.protocol.message.Message;
import dev.coppice.protocol.runtime.MovingAverage;
import dev.coppice.protocol.runtime.Transport;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * What one process has observed of another. A node reports its load in every reply, as the
 * microseconds that a new query would wait there.
 */
public final class PeerState {
  static final long NOT_WAITING = Long.MAX_VALUE;

  /** A peer that has not answered for this long, pings included, is avoided and its calls fail. */
  static final long UNRESPONSIVE_NANOS = MILLISECONDS.toNanos(400);

  /** Below this wait, a node is far from congestion and further replicas would not help. */
  private static final double LIGHT_LOAD_MICROS = 2500;

  /** A reported load loses half its weight in this time, so that an avoided peer is tried again. */
  private static final double LOAD_HALF_LIFE_NANOS = SECONDS.toNanos(2);

  /**
   * It also loses this share whenever another peer is preferred, which is faster in busy callers.
   */
  private static final double LOAD_DISCOUNT = 0.03;

  /** What each request that the reported load does not reflect is assumed to add to it. */
  private static final double UNREPORTED_REQUEST_MICROS = 30;

  /** A node's wait rises and falls with each round over its cells. The mean spans many rounds. */
  private static final double MEAN_LOAD_WINDOW_NANOS = MILLISECONDS.toNanos(200);

  final String address;
  final Long2ObjectMap<Rpc.Call> calls = new Long2ObjectLinkedOpenHashMap<>();

  /** By request id, for the calls that have ended with a {@link NoReply} before their deadline. */
  final Long2ObjectMap<Consumer<Message>> lateReplyListeners = new Long2ObjectOpenHashMap<>(0);

  private final List<CreditWindow> windowsByClass = new ArrayList<>(1);

  private final SharedDelay sharedDelay;
  private double reportedLoad;
  private final MovingAverage meanLoad = new MovingAverage(0, MEAN_LOAD_WINDOW_NANOS);
  private long lastLoadNanos;

  /** The discounts on {@link #reportedLoad} since it arrived. */
  private double loadWeight = 1;

  /** The requests that were sent since {@link #reportedLoad} arrived. */
  int unreportedRequestCount;

  private long cacheLatencyNanos;
  private long scanDelayNanos;
  private long scanReplyNanos;
  long lastReceiveNanos;

  /** Until this time, failed reads show that an overload of this peer is a lasting one. */
  long sheddingEndNanos;

  /** When an incomplete frame to or from the peer last made progress. */
  long lastTransferNanos;

  /** The round trip of the last ping of {@link PeerWatcher#checkPeer} that was answered. */
  long checkRoundTripNanos;

  long lastCallNanos;
  long lastPingNanos;
  boolean isWatched;
  boolean wasDialed;

  /** When the first request since the last received envelope was sent. */
  long unansweredSinceNanos = NOT_WAITING;

  /** When the call was sent for which {@link SharedDelay} lists this peer. */
  long unprovenCallNanos = NOT_WAITING;

  /** An envelope has arrived since the last disconnect. */
  boolean isConnected;

  /** A disconnect has happened since the last received envelope. */
  boolean isDisconnected;

  /** The start of the first {@link PeerWatcher#checkPeer} since the last received envelope. */
  long checkedSinceNanos = NOT_WAITING;

  /** Its last ping reply showed that it runs on a disk from before the cluster grew. */
  boolean isOutdated;

  /** See {@link PingReply#avoidedShare}. */
  float avoidedShare;

  /** The last request of {@link Rpc#samplePeer}, and the receiver of its reply. */
  long sampleRequestId;

  Consumer<PingReply> onSample = _ -> {};

  PeerState(String address, SharedDelay sharedDelay) {
    this.address = address;
    this.sharedDelay = sharedDelay;
  }

  public String getAddress() {
    return address;
  }

  public boolean isDisconnected() {
    return isDisconnected;
  }

  /** Returns whether a request would be sent without first opening a connection. */
  public boolean hasOpenConnection(long nowNanos) {
    return isConnected && nowNanos - lastReceiveNanos < Transport.IDLE_TIMEOUT.toNanos();
  }

  /** Returns whether a request or a ping has been sent since the last received envelope. */
  boolean isAwaited() {
    return unansweredSinceNanos != NOT_WAITING;
  }

  /** Takes the load that the peer has reported, or that the local node has measured. */
  public void recordLoad(int load, long nowNanos) {
    meanLoad.addSample(load, (double) (nowNanos - lastLoadNanos));
    lastLoadNanos = nowNanos;
    reportedLoad = load;
    loadWeight = 1;
    unreportedRequestCount = 0;
  }

  /** Notes that another peer was preferred, so that a short burst is soon forgotten. */
  public void discountLoad(long nowNanos) {
    if (!hasRecentLoad(nowNanos)) {
      loadWeight *= 1 - LOAD_DISCOUNT;
    }
  }

  /** Returns whether the reported load still describes the peer's queue. */
  boolean hasRecentLoad(long nowNanos) {
    return nowNanos - lastReceiveNanos < HedgePolicy.MIN_DELAY_NANOS;
  }

  CreditWindow getWindow(int costClass) {
    while (windowsByClass.size() <= costClass) {
      windowsByClass.add(new CreditWindow());
    }
    return windowsByClass.get(costClass);
  }

  public boolean isBusy(long nowNanos) {
    return estimateWaitMicros(nowNanos) > LIGHT_LOAD_MICROS;
  }

  /** Notes the queueing delay that the peer has reported for a cheap scan. */
  public void recordScanDelay(long delayNanos, long nowNanos) {
    scanDelayNanos = delayNanos;
    scanReplyNanos = nowNanos;
  }

  /**
   * Returns whether a coordinator lacks a credit at this peer. A peer whose delay exceeds {@code
   * maxDelayNanos} gets one request at a time, with a pause that grows with that delay.
   */
  public boolean isOverloaded(long maxDelayNanos, long nowNanos) {
    return scanDelayNanos > maxDelayNanos
        && nowNanos - scanReplyNanos < (calls.isEmpty() ? 2 : 4) * scanDelayNanos;
  }

  long getUnansweredNanos(long nowNanos) {
    return isAwaited() ? nowNanos - unansweredSinceNanos : 0;
  }

  /** Returns the silence that the peer's load, or the caller's own congestion, explains. */
  long getExpectedDelayNanos(long nowNanos) {
    return Math.max(getOwnDelayNanos(), sharedDelay.getNanos(nowNanos));
  }

  /** A peer that has reported a long queue is expected to be slow, and has no time for pings. */
  long getOwnDelayNanos() {
    return Math.max((long) (4e3 * reportedLoad), cacheLatencyNanos);
  }

  /** Notes the latency of an answer from a cache, whose load omits the wait for its pulls. */
  void recordCacheLatency(long latencyNanos) {
    cacheLatencyNanos = Math.min(latencyNanos, UNRESPONSIVE_NANOS / 2);
  }

  public boolean isUnresponsive(long nowNanos) {
    return isDisconnected
        || getUnansweredNanos(nowNanos) > UNRESPONSIVE_NANOS + getExpectedDelayNanos(nowNanos);
  }

  /** Returns whether the peer is unresponsive, and nothing has arrived for {@code minNanos}. */
  public boolean isUnresponsiveFor(long minNanos, long nowNanos) {
    return isUnresponsive(nowNanos) && nowNanos - lastReceiveNanos >= minNanos;
  }

  /** Returns the expected wait in microseconds for a request that is sent now. */
  public double estimateWaitMicros(long nowNanos) {
    return extrapolateLoad(reportedLoad, nowNanos)
        + Math.max(0, getUnansweredNanos(nowNanos) / 1e3 - LIGHT_LOAD_MICROS);
  }

  /**
   * Returns the mean wait, unless the peer is stalled. Callers that followed each fluctuation would
   * make every replica scan every cell.
   */
  public double estimateSustainedWaitMicros(long nowNanos) {
    return Math.max(
        extrapolateLoad(meanLoad.getMean(), nowNanos),
        estimateWaitMicros(nowNanos) - HedgePolicy.MIN_DELAY_NANOS / 1e3);
  }

  private double extrapolateLoad(double load, long nowNanos) {
    double weight = LOAD_HALF_LIFE_NANOS / (LOAD_HALF_LIFE_NANOS + (nowNanos - lastLoadNanos));
    return load * loadWeight * weight + unreportedRequestCount * UNREPORTED_REQUEST_MICROS;
  }
}
