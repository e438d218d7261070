package dev.coppice.gateway;

import dev.coppice.protocol.net.DescriptorBudget;
import dev.coppice.protocol.net.DescriptorBudget.Purpose;
import io.netty.channel.Channel;
import java.util.HashMap;
import java.util.Map;

/**
 * Bounds the connections. At the limit, or when file descriptors are scarce, a new one replaces the
 * longest idle one. Thread-safe.
 */
final class ConnectionTable {
  private final int maxConnectionCount;
  private final DescriptorBudget descriptors;
  private final Map<Channel, ConnectionHandler> handlers = new HashMap<>();

  ConnectionTable(int maxConnectionCount, DescriptorBudget descriptors) {
    this.descriptors = descriptors;
    this.maxConnectionCount = maxConnectionCount;
  }

  /** Returns false if the table is full and every connection has a request in progress. */
  synchronized boolean tryAdd(Channel channel, ConnectionHandler handler) {
    boolean isFull = handlers.size() >= maxConnectionCount;
    if (isFull || !descriptors.hasRoom(Purpose.IDLE_HTTP)) {
      boolean isEvicted = tryEvictIdleConnection();
      if (isFull && !isEvicted) {
        return false;
      }
    }
    handlers.put(channel, handler);
    var _ = channel.closeFuture().addListener(_ -> remove(channel));
    return true;
  }

  private synchronized void remove(Channel channel) {
    handlers.remove(channel);
  }

  private boolean tryEvictIdleConnection() {
    Channel oldest = null;
    long maxIdleNanos = -1;
    long nowNanos = System.nanoTime();
    for (var entry : handlers.entrySet()) {
      long idleNanos = entry.getValue().getIdleNanos(nowNanos);
      if (idleNanos > maxIdleNanos) {
        oldest = entry.getKey();
        maxIdleNanos = idleNanos;
      }
    }
    if (oldest == null) {
      return false;
    }
    handlers.remove(oldest);
    // A request that has just begun on it is still answered.
    oldest.pipeline().fireUserEventTriggered(ConnectionHandler.SHUTDOWN_EVENT);
    return true;
  }
}
