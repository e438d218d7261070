package dev.coppice.server.handoff;

import dev.coppice.geometry.partition.RebuildEstimate;
import dev.coppice.geometry.partition.SubtreeSample;
import dev.coppice.geometry.partition.SubtreeSampler;
import dev.coppice.geometry.routing.RoutingTree;
import dev.coppice.index.Snapshot;
import dev.coppice.index.search.ScanQuery;
import dev.coppice.index.search.Searcher;
import dev.coppice.planner.message.Operation.RebuildSubtree;
import dev.coppice.protocol.message.Message;
import dev.coppice.protocol.rpc.Request;
import dev.coppice.protocol.runtime.Workers;
import dev.coppice.server.cell.Cell;
import dev.coppice.server.message.HandoffMessage.HandoffReply;
import dev.coppice.server.message.HandoffMessage.HandoffStatus;
import dev.coppice.server.message.HandoffMessage.SubtreeSampleReply;
import dev.coppice.server.message.HandoffMessage.SubtreeSampleRequest;
import dev.coppice.server.message.HandoffMessage.SubtreeTransferRequest;
import dev.coppice.server.runtime.Counters.Counter;
import dev.coppice.server.runtime.NodeContext;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Drives one subtree rebuild on the leader of the collecting cell: sample the owners, estimate the
 * gain, have each owner hand over its leaves, and divide the cell afresh. The activations collapse
 * the old subtree, and planned splits hand off the new one.
 *
 * <p>Each step is an ordinary handoff or log entry, and this class holds only soft state. A rebuild
 * that stops at any point leaves a valid cell, which splits like any other if it is too large.
 */
final class SubtreeRebuilder {
  private static final Logger LOGGER = LoggerFactory.getLogger(SubtreeRebuilder.class);

  /** The collection ends after this many requests more than there were owners. */
  private static final int MAX_EXTRA_REQUEST_COUNT = 24;

  private final NodeContext context;
  private final LeafCollector collector;
  private final Cell cell;
  private final CellSampler sampler;
  private final RebuildSubtree order;
  private final Runnable onEnded;
  private final List<SubtreeSample> samples = new ArrayList<>();
  private int remainingRequestCount = MAX_EXTRA_REQUEST_COUNT;

  SubtreeRebuilder(LeafCollector collector, RebuildSubtree order, Runnable onEnded) {
    this.context = collector.context();
    this.collector = collector;
    this.cell = collector.cell();
    this.order = order;
    this.onEnded = onEnded;
    sampler = new CellSampler(context, cell);
  }

  /** Replies to a collector with the sample of {@code cell} below {@code subtreeId}. */
  static void sendSample(NodeContext context, Cell cell, long subtreeId, Request request) {
    int maxCellSize = LeafCollector.getMaxPointCount(context, cell);
    // The ball of a query for one key is negligible beside the distances of keys.
    boolean hasKey = cell.getCollection().partitionKey() != null;
    new CellSampler(context, cell)
        .<Message>submitTask(
            Workers.Lane.PLANNING,
            LeafCollector.getSampleSize(context, cell),
            (sample, snapshot, random) -> {
              var searcher = new Searcher();
              return Optional.of(
                  new SubtreeSampleReply(
                      SubtreeSampler.createSample(
                          sample,
                          subtreeId,
                          maxCellSize,
                          query -> hasKey ? 0 : findRadius(searcher, snapshot, query),
                          random)));
            },
            reply -> request.reply(reply.orElse(new HandoffReply(HandoffStatus.REFUSED))));
  }

  void start() {
    long[] ownerLabels = findOwners();
    remainingRequestCount += ownerLabels.length;
    if (ownerLabels.length < 2) {
      onEnded.run();
    } else {
      fetchSamples(ownerLabels);
    }
  }

  private long[] findOwners() {
    return context.map().getTreeOf(order.groupId()).findOwners(order.subtreeId());
  }

  private void fetchSamples(long[] ownerLabels) {
    if (samples.size() == ownerLabels.length) {
      estimateGain();
      return;
    }
    collector.callLeader(
        new SubtreeSampleRequest(ownerLabels[samples.size()], order.subtreeId()),
        reply -> {
          if (reply instanceof SubtreeSampleReply(SubtreeSample sample)) {
            samples.add(sample);
            fetchSamples(ownerLabels);
          } else {
            onEnded.run();
          }
        });
  }

  private void estimateGain() {
    if (findOwners().length < 2) {
      onEnded.run();
      return;
    }
    Supplier<RoutingTree> createTree = sampler.captureTree();
    var random = new SplittableRandom(context.scheduler().getRandom().nextLong());
    int maxCellSize = LeafCollector.getMaxPointCount(context, cell);
    context
        .workers()
        .submit(
            Workers.Lane.PLANNING,
            () ->
                RebuildEstimate.compute(
                    createTree.get(),
                    order.subtreeId(),
                    cell.getLabel(),
                    samples,
                    maxCellSize,
                    random),
            estimate -> collector.runIfOpen(() -> decideRebuild(estimate)));
  }

  private void decideRebuild(RebuildEstimate estimate) {
    boolean isAccepted = estimate.hasGain() || order.isForced();
    LOGGER.info(
        "Cell {} {} the rebuild of subtree {}: {}",
        cell.getLabel(),
        isAccepted ? "starts" : "declines",
        order.subtreeId(),
        estimate);
    if (isAccepted) {
      requestLeaves();
    } else {
      onEnded.run();
    }
  }

  /** Asks the owners in rotation, so that a busy one does not delay the others. */
  private void requestLeaves() {
    long[] donorLabels =
        LongStream.of(findOwners()).filter(label -> label != cell.getLabel()).toArray();
    if (donorLabels.length == 0
        || remainingRequestCount == 0
        || cell.getPoints().getRowCount()
            > RebuildEstimate.MAX_SIZE * LeafCollector.getMaxPointCount(context, cell)) {
      context.counters().increment(Counter.SUBTREE_COLLECTIONS);
      collector.repartitionSubtree(onEnded);
      return;
    }
    long donorLabel = donorLabels[--remainingRequestCount % donorLabels.length];
    collector.requestLeaves(
        new SubtreeTransferRequest(donorLabel, order.subtreeId(), cell.getLabel()),
        _ -> requestLeaves());
  }

  private static double findRadius(Searcher searcher, Snapshot snapshot, float[] query) {
    var scan = new ScanQuery(query, SubtreeSampler.NEIGHBOR_COUNT);
    return Math.sqrt(
        searcher.search(snapshot, List.of(scan)).neighbors().getFirst().squaredRadius());
  }
}
