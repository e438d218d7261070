package dev.coppice.protocol.net;

import dev.coppice.protocol.runtime.Transport;
import java.time.Duration;

/**
 * The bounds on what a peer can make a transport hold.
 *
 * @param maxQueuedBytes the size of a connection's send queue at which further requests are
 *     dropped, and reads are refused instead of answered
 * @param partialFrameBytes the memory for incomplete frames: once for all nodes, once for all
 *     clients
 * @param maxHandshakeCount the unauthenticated connections beyond which the oldest is closed
 * @param stallTimeout the time in which an incomplete frame must make progress
 * @param idleTimeout the time without traffic after which an outbound connection may be closed
 */
record TransportLimits(
    int maxFrameBytes,
    int maxQueuedBytes,
    long partialFrameBytes,
    int maxHandshakeCount,
    Duration handshakeTimeout,
    Duration stallTimeout,
    Duration idleTimeout) {

  static final TransportLimits DEFAULT =
      new TransportLimits(
          NettyTransport.MAX_FRAME_BYTES,
          64 << 20,
          Math.max(NettyTransport.MAX_FRAME_BYTES, Runtime.getRuntime().maxMemory() / 8),
          4096,
          Duration.ofSeconds(10),
          Duration.ofSeconds(10),
          Transport.IDLE_TIMEOUT);

  /** Returns the limits of each of {@code transportCount} transports that share one address. */
  TransportLimits divideHandshakes(int transportCount) {
    return new TransportLimits(
        maxFrameBytes,
        maxQueuedBytes,
        partialFrameBytes,
        Math.ceilDiv(maxHandshakeCount, transportCount),
        handshakeTimeout,
        stallTimeout,
        idleTimeout);
  }
}
