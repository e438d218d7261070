package dev.coppice.protocol.rpc;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.coppice.protocol.runtime.Transport;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;

/**
 * What one process has observed of another.
 *
 * <p>A node reports its load in every envelope, as the microseconds that a new scan would expect to
 * wait there.
 */
public final class PeerState {
  static final long NOT_WAITING = Long.MAX_VALUE;

  /** A peer that has not answered for this long, pings included, is avoided. */
  static final long UNRESPONSIVE_NANOS = MILLISECONDS.toNanos(400);

  /** A reported load loses half its weight in this time, so that an avoided peer is tried again. */
  private static final double LOAD_HALF_LIFE_NANOS = SECONDS.toNanos(2);

  /** A load that is this old no longer describes the peer's queue. */
  private static final long RECENT_LOAD_NANOS = MILLISECONDS.toNanos(15);

  /** Half of the load that a node reports while it sheds queries. */
  static final double SHORT_QUEUE_MICROS = 4000;

  private static final double LOAD_DISCOUNT = 0.97;

  /** Ordinary replies arrive within this time, so a shorter silence says nothing. */
  private static final long NORMAL_SILENCE_NANOS = MILLISECONDS.toNanos(2);

  /** What each request that the reported load does not reflect is assumed to add to it. */
  private static final double UNREPORTED_REQUEST_MICROS = 30;

  private static final long IDLE_TIMEOUT_NANOS = Transport.IDLE_TIMEOUT.toNanos();

  final String address;
  final Long2ObjectMap<Rpc.Call> calls = new Long2ObjectLinkedOpenHashMap<>();
  double reportedLoad;

  /** The requests that were sent since {@link #reportedLoad} arrived. */
  int unreportedRequestCount;

  long lastReceiveNanos;
  long lastCallNanos;
  long lastPingNanos;
  long refusalEndNanos;
  boolean isWatched;
  boolean wasDialed;

  /** When the first request since the last received envelope was sent. */
  long silentSinceNanos = NOT_WAITING;

  /** An envelope has arrived since the last disconnect. */
  boolean isConnected;

  /** A disconnect has happened since the last received envelope. */
  boolean isDisconnected;

  PeerState(String address) {
    this.address = address;
  }

  /** Returns whether a request would be sent without first opening a connection. */
  boolean hasOpenConnection(long nowNanos) {
    return isConnected && nowNanos - lastReceiveNanos < IDLE_TIMEOUT_NANOS;
  }

  /** Returns whether a request or a ping has been sent since the last received envelope. */
  boolean isAwaited() {
    return silentSinceNanos != NOT_WAITING;
  }

  /**
   * Notes that another peer was preferred. A busy caller thereby soon retries a peer that reported
   * a short burst, and learns its present load.
   */
  void discountLoad(long nowNanos) {
    if (!hasRecentLoad(nowNanos)) {
      reportedLoad *= LOAD_DISCOUNT;
    }
  }

  boolean hasShortQueue(long nowNanos) {
    return hasRecentLoad(nowNanos) && estimateWaitMicros(nowNanos) < SHORT_QUEUE_MICROS;
  }

  /** Returns whether the peer has recently refused a read, or is slow to answer one. */
  boolean isBusy(long nowNanos) {
    return nowNanos < refusalEndNanos || getSilenceNanos(nowNanos) > RECENT_LOAD_NANOS;
  }

  boolean hasRecentLoad(long nowNanos) {
    return nowNanos - lastReceiveNanos < RECENT_LOAD_NANOS;
  }

  long getSilenceNanos(long nowNanos) {
    return isAwaited() ? nowNanos - silentSinceNanos : 0;
  }

  public boolean isUnresponsive(long nowNanos) {
    return isDisconnected || getSilenceNanos(nowNanos) > UNRESPONSIVE_NANOS;
  }

  /** Returns the expected wait in microseconds for a request that is sent now. */
  public double estimateWaitMicros(long nowNanos) {
    double weight = LOAD_HALF_LIFE_NANOS / (LOAD_HALF_LIFE_NANOS + (nowNanos - lastReceiveNanos));
    return reportedLoad * weight
        + unreportedRequestCount * UNREPORTED_REQUEST_MICROS
        + Math.max(0, getSilenceNanos(nowNanos) - NORMAL_SILENCE_NANOS) / 1e3;
  }
}
