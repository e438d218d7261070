package dev.coppice.repair.eviction;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MINUTES;

import dev.coppice.protocol.cluster.ClusterHistory;
import dev.coppice.protocol.cluster.ClusterHistory.OpenSwitch;
import dev.coppice.protocol.message.ClientMessage.PingReply;
import dev.coppice.protocol.message.ClientMessage.RedirectReply;
import dev.coppice.protocol.message.MapMessage.MapDelta;
import dev.coppice.protocol.message.Message;
import dev.coppice.protocol.rpc.HistoryResolver;
import dev.coppice.protocol.rpc.HistoryResolver.Relation;
import dev.coppice.protocol.rpc.Rpc;
import dev.coppice.server.message.MembershipMessage.Announcement;
import dev.coppice.server.message.MembershipMessage.EvictionNotice;
import dev.coppice.server.message.MembershipMessage.JoinReply;
import dev.coppice.server.message.RepairMessage.RecoveryReply;
import dev.coppice.server.persistence.NodeStore;
import dev.coppice.server.runtime.NodeContext;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's part in changes of the {@link ClusterHistory}. No node switches before every node of the
 * repair has stored the new history as pending. So a node that meets a descendant of its history
 * switches if it has that one pending, and is evicted otherwise.
 */
public final class HistoryTracker implements Rpc.HistoryListener {
  private static final Logger LOGGER = LoggerFactory.getLogger(HistoryTracker.class);

  /** The status lists a node of a sibling history for this long after its last message. */
  private static final long SIBLING_REPORT_NANOS = MINUTES.toNanos(1);

  private final NodeContext context;
  private final NodeStore store;
  private final EvictionNotifier notifier;
  private final HistoryResolver resolver;
  private final Runnable onChange;
  private final Map<String, Long> lastMessageNanosBySiblingAddress = new TreeMap<>();
  private @Nullable MapDelta evictingDelta;

  /** {@code onChange} runs after a switch, and once {@link #getEvictingDelta} is not null. */
  HistoryTracker(
      NodeContext context, NodeStore store, EvictionNotifier notifier, Runnable onChange) {
    this.context = context;
    this.store = store;
    this.notifier = notifier;
    this.onChange = onChange;
    resolver = new HistoryResolver(context.rpc(), context.map());
  }

  /**
   * Stores {@code history} as pending. Returns false if it lacks the current or a pending history:
   * a concurrent repair may switch to that one, which would make siblings of the present nodes.
   */
  public boolean prepareHistory(ClusterHistory history) {
    ClusterHistory current = context.map().getHistory();
    var pendingHistories = new ArrayList<>(store.getPendingHistories());
    if (!history.includes(current.getId())
        || !pendingHistories.stream().allMatch(pending -> history.includes(pending.getId()))) {
      return false;
    }
    if (history.getId() != current.getId() && findPendingHistory(history.getId()) == null) {
      pendingHistories.add(history);
      store.saveHistory(current, pendingHistories);
    }
    return true;
  }

  /** Returns false unless {@code historyId} is that of the current or a pending history. */
  public boolean switchHistory(long historyId) {
    List<ClusterHistory> remainingHistories =
        store.getPendingHistories().stream().filter(each -> each.includes(historyId)).toList();
    // Each pending history descends from the earlier ones.
    if (!remainingHistories.isEmpty()
        && historyId != context.map().getHistory().getId()
        && remainingHistories.getFirst().getId() == historyId) {
      LOGGER.info("A repair has evicted nodes, and started historyId={}", formatId(historyId));
      store.saveHistory(
          remainingHistories.getFirst().withOpenSwitch(null),
          remainingHistories.stream().skip(1).toList());
      onChange.run();
    }
    return historyId == context.map().getHistory().getId();
  }

  List<ClusterHistory> getPendingHistories() {
    return store.getPendingHistories();
  }

  @Nullable ClusterHistory findPendingHistory(long historyId) {
    return getPendingHistories().stream()
        .filter(each -> each.getId() == historyId)
        .findFirst()
        .orElse(null);
  }

  /** Replaces the pending history with the id of {@code history}, if there is one. */
  void updatePendingHistory(ClusterHistory history) {
    store.saveHistory(
        context.map().getHistory(),
        getPendingHistories().stream()
            .map(each -> each.getId() == history.getId() ? history : each)
            .toList());
  }

  /** Returns facts of a descendant history in which this node has no part, if it has met one. */
  @Nullable MapDelta getEvictingDelta() {
    return evictingDelta;
  }

  List<String> getSiblingAddresses() {
    lastMessageNanosBySiblingAddress
        .values()
        .removeIf(nanos -> context.nanoTime() - nanos > SIBLING_REPORT_NANOS);
    return List.copyOf(lastMessageNanosBySiblingAddress.keySet());
  }

  @Override
  public void onOtherHistory(long historyId, Message message, @Nullable String replyAddress) {
    if (evictingDelta != null || switchHistory(historyId)) {
      return;
    }
    Relation relation = resolver.resolveRelation(historyId, message);
    if (relation == Relation.DESCENDANT) {
      evictingDelta = requireNonNull(HistoryResolver.findDelta(message));
      onChange.run();
      return;
    }
    String address = replyAddress == null ? findSenderAddress(message) : replyAddress;
    if (address == null) {
      return;
    }
    if (relation == Relation.UNKNOWN) {
      resolver.requestFirstPage(address);
    } else if (relation == Relation.SIBLING) {
      recordSibling(address, historyId);
    }
    // An announcement has no reply that would tell its sender of this history.
    if (message instanceof Announcement) {
      notifier.sendNotice(address);
    }
  }

  /**
   * The map of such a node may have facts that the new history loses. A repair must still find it.
   */
  @Override
  public boolean isFenced(String address, Message reply) {
    for (ClusterHistory history : getPendingHistories()) {
      OpenSwitch open = history.openSwitch();
      if (open != null
          && !(reply instanceof RecoveryReply
              || reply instanceof PingReply
              || reply instanceof RedirectReply
              || (reply instanceof JoinReply join && join.map() == null))
          && Arrays.stream(open.memberNodeIds())
              .mapToObj(context.map()::getAddress)
              .noneMatch(address::equals)) {
        return true;
      }
    }
    return false;
  }

  private static @Nullable String findSenderAddress(Message request) {
    return switch (request) {
      case Announcement announcement -> announcement.node().address();
      case EvictionNotice notice when !notice.senderAddress().isEmpty() -> notice.senderAddress();
      default -> null;
    };
  }

  private void recordSibling(String address, long historyId) {
    if (lastMessageNanosBySiblingAddress.put(address, context.nanoTime()) == null) {
      LOGGER.error(
          "{} has historyId={}, and this node historyId={}: two repairs have evicted each other's"
              + " nodes, which now form separate clusters. See SPLIT_HISTORY in the runbook.",
          address,
          formatId(historyId),
          formatId(context.map().getHistory().getId()));
    }
  }

  private static String formatId(long historyId) {
    return Long.toHexString(historyId);
  }
}
