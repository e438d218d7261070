package dev.coppice.server.handoff;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.coppice.geometry.partition.HandoffPlan;
import dev.coppice.server.cell.Cell;
import dev.coppice.server.message.HandoffMessage.HandoffOffer;
import dev.coppice.server.message.HandoffMessage.HandoffStatus;
import dev.coppice.server.runtime.NodeContext;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * The handoffs that a cell's leader still has to make for its last order.
 *
 * <p>In a rebuild many cells hand leaves to each other at once. A handoff that the recipient
 * refuses costs each replica of the donor a pass over its points, so the donor first
 * <em>offers</em> it, and a recipient that accepts stays free for a moment. Offers affect only
 * speed.
 */
final class HandoffQueue {
  private static final long OFFER_TIMEOUT_NANOS = SECONDS.toNanos(1);
  private static final long RESERVATION_NANOS = MILLISECONDS.toNanos(300);
  private static final long MAX_RETRY_DELAY_NANOS = MILLISECONDS.toNanos(60);

  private final LeafCollector collector;
  private final NodeContext context;
  private final Cell cell;
  private final Deque<HandoffPlan> plans = new ArrayDeque<>();
  private boolean usesOffers;
  private boolean isOffering;
  private long deadlineNanos;
  private long reservationEndNanos;

  HandoffQueue(LeafCollector collector) {
    this.collector = collector;
    context = collector.context();
    cell = collector.cell();
    reservationEndNanos = context.nanoTime();
  }

  boolean isEmpty() {
    return plans.isEmpty();
  }

  /** Queues handoffs that are tried once each. */
  void addPlans(List<HandoffPlan> newPlans) {
    plans.addAll(newPlans);
    usesOffers = false;
  }

  /** Queues handoffs that are offered until they succeed, for up to {@code timeoutNanos}. */
  void addOffers(List<HandoffPlan> newPlans, long timeoutNanos) {
    plans.addAll(newPlans);
    usesOffers = true;
    deadlineNanos = context.nanoTime() + timeoutNanos;
  }

  /** Passes the next handoff that can begin to {@code onFound}, or none if the queue has ended. */
  void findNext(Consumer<Optional<HandoffPlan>> onFound) {
    if (!usesOffers) {
      onFound.accept(Optional.ofNullable(plans.poll()));
      return;
    }
    plans.removeIf(plan -> context.nanoTime() - deadlineNanos > 0 || !isPossible(plan));
    if (plans.isEmpty()) {
      onFound.accept(Optional.empty());
    } else if (isFree()) {
      sendOffer(plans.remove(), onFound);
    } else {
      retryLater(onFound);
    }
  }

  /** Answers another cell's offer. */
  boolean tryReserve() {
    boolean isAccepted = isFree() && !isOffering;
    if (isAccepted) {
      reservationEndNanos = context.nanoTime() + RESERVATION_NANOS;
    }
    return isAccepted;
  }

  void endReservation() {
    reservationEndNanos = context.nanoTime();
  }

  private boolean isFree() {
    return !cell.hasUnfinishedWork() && context.nanoTime() - reservationEndNanos >= 0;
  }

  private boolean isPossible(HandoffPlan plan) {
    return collector.canChangeOwners()
        && Arrays.stream(plan.plan().movedLeafIds()).allMatch(cell.getRegions()::ownsLeaf);
  }

  /** A plan stays queued until its leaves have gone, unless its recipient does not answer. */
  private void sendOffer(HandoffPlan plan, Consumer<Optional<HandoffPlan>> onFound) {
    isOffering = true;
    collector.callLeader(
        new HandoffOffer(plan.recipientLabel()),
        OFFER_TIMEOUT_NANOS,
        reply -> {
          isOffering = false;
          boolean isAccepted = DonorDriver.hasStatus(reply, HandoffStatus.ACCEPTED);
          if (isAccepted || DonorDriver.hasStatus(reply, HandoffStatus.REFUSED)) {
            plans.add(plan);
          }
          if (isAccepted) {
            reservationEndNanos = context.nanoTime() + MAX_RETRY_DELAY_NANOS;
            onFound.accept(Optional.of(plan));
          } else {
            retryLater(onFound);
          }
        });
  }

  private void retryLater(Consumer<Optional<HandoffPlan>> onFound) {
    context
        .scheduler()
        .schedule(
            context.scheduler().getRandom().nextLong(MAX_RETRY_DELAY_NANOS),
            () -> collector.runIfOpen(() -> findNext(onFound)));
  }
}
