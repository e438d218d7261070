package dev.coppice.raft;

import dev.coppice.raft.RaftMessage.RemovalNotice;
import dev.coppice.raft.state.Configuration;
import java.util.ArrayList;
import java.util.List;

/**
 * Tells members of their committed removal, with a bounded number of attempts. A member that misses
 * them all learns of its removal when it next contacts the group.
 */
final class RemovalNotifier {
  private static final int MAX_ATTEMPTS = 6;

  private static final class Notification {
    final long memberId;
    int attemptCount;
    long deadlineNanos = Long.MIN_VALUE;

    Notification(long memberId) {
      this.memberId = memberId;
    }
  }

  private final Replica replica;
  private final List<Notification> notifications = new ArrayList<>();

  RemovalNotifier(Replica replica) {
    this.replica = replica;
  }

  void onConfigurationApplied(Configuration previous, Configuration current) {
    for (long memberId : previous.getMembers()) {
      if (memberId != replica.memberId && !current.contains(memberId)) {
        notifications.add(new Notification(memberId));
      }
    }
  }

  void onResponse(long memberId) {
    notifications.removeIf(notification -> notification.memberId == memberId);
  }

  void poll(long nowNanos) {
    for (var iterator = notifications.iterator(); iterator.hasNext(); ) {
      Notification notification = iterator.next();
      if (nowNanos >= notification.deadlineNanos) {
        long version = replica.getAppliedConfiguration().version();
        replica.send(notification.memberId, new RemovalNotice(replica.getTerm(), version, true));
        notification.deadlineNanos =
            nowNanos + (replica.getRetryIntervalNanos() << notification.attemptCount++);
      }
      if (notification.attemptCount == MAX_ATTEMPTS) {
        iterator.remove();
      } else {
        replica.scheduleTick(notification.deadlineNanos);
      }
    }
  }
}
