package dev.coppice.server.handoff;

import dev.coppice.geometry.partition.BallOverlap;
import dev.coppice.geometry.partition.HandoffPlan;
import dev.coppice.geometry.partition.UnusedBalls;
import dev.coppice.protocol.runtime.Workers;
import dev.coppice.server.cell.Cell;
import dev.coppice.server.message.HandoffMessage.OverlapTransferRequest;
import dev.coppice.server.runtime.Counters.Counter;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Removes the {@link UnusedBalls} of a cell: it requests the overlaps of those that the cell can
 * drop, drops them, and plans the return of the overlaps and of the other balls. It holds only soft
 * state; the next run returns what an interrupted one has received.
 */
final class BallDropper {
  /** A ball with a thousandth of the cell's points has some in a sample of this size. */
  private static final int SAMPLE_SIZE = 4096;

  private static final int MAX_RETRY_COUNT = 8;

  private final LeafCollector collector;
  private final Cell cell;
  private final Consumer<List<HandoffPlan>> onEnded;
  private final Deque<OverlapTransferRequest> requests = new ArrayDeque<>();
  private int retryCount;

  /** {@code onEnded} receives the handoffs that return balls. */
  BallDropper(LeafCollector collector, Consumer<List<HandoffPlan>> onEnded) {
    this.collector = collector;
    this.cell = collector.cell();
    this.onEnded = onEnded;
  }

  void start() {
    collector.collapseSubtree(() -> planDrop(UnusedBalls::planOverlaps, this::requestOverlaps));
  }

  private void requestOverlaps(SortedMap<Long, List<BallOverlap>> overlapsByDonor) {
    overlapsByDonor.forEach(
        (donorLabel, overlaps) ->
            requests.add(new OverlapTransferRequest(donorLabel, overlaps, cell.getLabel())));
    sendNextRequest();
  }

  private void sendNextRequest() {
    OverlapTransferRequest request = requests.poll();
    if (request == null) {
      planDrop(UnusedBalls::planReturns, onEnded);
      return;
    }
    collector.requestLeaves(
        request,
        isReceived -> {
          if (isReceived) {
            collector.context().counters().increment(Counter.OVERLAPS_RECEIVED);
          } else if (retryCount++ < MAX_RETRY_COUNT) {
            requests.add(request);
          }
          sendNextRequest();
        });
  }

  private <T> void planDrop(Function<UnusedBalls, T> planner, Consumer<T> onPlanned) {
    var sampler = new CellSampler(collector.context(), cell);
    var createTree = sampler.captureTree();
    sampler.<T>submitTask(
        Workers.Lane.PLANNING,
        SAMPLE_SIZE,
        (sample, _, _) ->
            Optional.of(planner.apply(new UnusedBalls(sample, createTree.get(), cell.getLabel()))),
        result ->
            collector.runIfOpen(
                () -> result.ifPresentOrElse(onPlanned, () -> onEnded.accept(List.of()))));
  }
}
