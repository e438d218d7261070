package dev.coppice.raft;

import static dev.coppice.raft.Scheduler.MICROSECOND;

import dev.coppice.raft.RaftMessage.AppendRequest;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;

/** Directed links that are FIFO and reliable until a test configures a fault. */
final class SimulatedNetwork {
  /** Decides whether a message is dropped. */
  interface Filter {
    boolean isDropped(long fromId, long toId, RaftMessage message);
  }

  /** The state of one direction between two members. */
  static final class Link {
    boolean isBlocked;
    long delayNanos;
    long sentEntryCount;
    private long lastArrivalNanos;
  }

  private record Endpoints(long fromId, long toId) {}

  /** The one-way latency of every link, which is not a fault and stays after healing. */
  long latencyNanos;

  double lossProbability;
  double duplicationProbability;
  double reorderProbability;
  long maxReorderDelayNanos = 1;
  Filter filter = (_, _, _) -> false;
  long messageCount;

  /** A hash of the times and endpoints of all messages, to compare runs. */
  long traceHash;

  private final Map<Filter, List<Runnable>> recordings = new LinkedHashMap<>();
  private final Scheduler scheduler;
  private final RandomGenerator random;
  private final Map<Endpoints, Link> links = new HashMap<>();

  SimulatedNetwork(Scheduler scheduler, RandomGenerator random) {
    this.scheduler = scheduler;
    this.random = random;
  }

  Link getLink(long fromId, long toId) {
    return links.computeIfAbsent(new Endpoints(fromId, toId), _ -> new Link());
  }

  void healLinks() {
    for (Link link : links.values()) {
      link.isBlocked = false;
      link.delayNanos = 0;
    }
    filter = (_, _, _) -> false;
  }

  /**
   * Returns a list that receives the delivery of each later message that {@code matcher} would
   * drop.
   */
  List<Runnable> recordDeliveries(Filter matcher) {
    return recordings.computeIfAbsent(matcher, _ -> new ArrayList<>());
  }

  void send(long fromId, long toId, RaftMessage message, Runnable delivery) {
    long nowNanos = scheduler.getNowNanos();
    messageCount++;
    traceHash = ((traceHash * 31 + nowNanos) * 31 + fromId) * 31 + toId;
    recordings.forEach(
        (matcher, deliveries) -> {
          if (matcher.isDropped(fromId, toId, message)) {
            deliveries.add(delivery);
          }
        });
    Link link = getLink(fromId, toId);
    if (message instanceof AppendRequest request) {
      link.sentEntryCount += request.entries().size();
    }
    if (link.isBlocked
        || filter.isDropped(fromId, toId, message)
        || random.nextDouble() < lossProbability) {
      return;
    }
    long delayNanos =
        latencyNanos + link.delayNanos + random.nextLong(100 * MICROSECOND, 300 * MICROSECOND);
    if (random.nextDouble() < reorderProbability) {
      scheduler.schedule(delayNanos + random.nextLong(maxReorderDelayNanos), delivery);
    } else {
      link.lastArrivalNanos = Math.max(link.lastArrivalNanos, nowNanos + delayNanos);
      scheduler.schedule(link.lastArrivalNanos - nowNanos, delivery);
    }
    if (random.nextDouble() < duplicationProbability) {
      scheduler.schedule(delayNanos + random.nextLong(maxReorderDelayNanos), delivery);
    }
  }
}
