package dev.coppice.server.replica;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.coppice.protocol.cluster.Fact.Placement;
import dev.coppice.server.message.MachineImage;
import dev.coppice.server.message.NodeMessage.SnapshotOffer;
import dev.coppice.server.message.NodeMessage.SnapshotRelease;
import dev.coppice.server.message.NodeMessage.SnapshotRequest;
import dev.coppice.server.runtime.NodeContext;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/**
 * Pulls one snapshot from the least loaded replica that has it. The files are served as they
 * arrive; no index is rebuilt. On any failure the fetch ends, and Raft asks for another.
 */
final class SnapshotFetch {

  private static final long CALL_TIMEOUT_NANOS = SECONDS.toNanos(4);
  private static final long RETRY_DELAY_NANOS = MILLISECONDS.toNanos(50);
  private static final int MAX_ROUND_COUNT = 40;

  private final ReplicaSet replicas;
  private final NodeContext context;
  private final Replica replica;
  private final long leaderNodeId;
  private final long minIndex;
  private int roundCount;

  SnapshotFetch(ReplicaSet replicas, Replica replica, long leaderNodeId, long minIndex) {
    this.replicas = replicas;
    this.context = replicas.context;
    this.replica = replica;
    this.leaderNodeId = leaderNodeId;
    this.minIndex = minIndex;
  }

  void start() {
    if (replica.isClosed() || roundCount++ == MAX_ROUND_COUNT) {
      replica.abandonSnapshotFetch();
    } else {
      requestOffer(findSources().iterator());
    }
  }

  /**
   * Returns the other members, best first. Members are listed in the order in which they were
   * added, and the newest may still be copying, so the oldest third comes before the rest.
   */
  private List<String> findSources() {
    var nodeIds = new LongLinkedOpenHashSet(new long[] {leaderNodeId});
    int preferredCount = 1;
    Placement placement = context.map().getPlacement(replica.getGroupId());
    if (placement != null) {
      nodeIds.addAll(LongArrayList.wrap(placement.voterNodeIds()));
      preferredCount = nodeIds.size();
      nodeIds.addAll(LongArrayList.wrap(placement.learnerNodeIds()));
      preferredCount = Math.max(preferredCount, nodeIds.size() / 3);
    }
    var addresses = new ArrayList<String>();
    addresses.addAll(sortByLoad(nodeIds.longStream().limit(preferredCount)));
    addresses.addAll(sortByLoad(nodeIds.longStream().skip(preferredCount)));
    return addresses;
  }

  private List<String> sortByLoad(LongStream nodeIds) {
    List<String> addresses =
        nodeIds
            .filter(nodeId -> nodeId != context.nodeId())
            .mapToObj(context.map()::getAddress)
            .filter(Objects::nonNull)
            .collect(Collectors.toCollection(ArrayList::new));
    Collections.shuffle(addresses, context.scheduler().getRandom());
    long nowNanos = context.nanoTime();
    addresses.sort(
        Comparator.comparingDouble(
            address -> context.rpc().getPeer(address).estimateWaitMicros(nowNanos)));
    return addresses;
  }

  private void requestOffer(Iterator<String> sources) {
    if (!sources.hasNext()) {
      context.scheduler().schedule(RETRY_DELAY_NANOS, this::start);
      return;
    }
    String source = sources.next();
    context
        .rpc()
        .call(
            source,
            new SnapshotRequest(replica.getGroupId(), minIndex),
            CALL_TIMEOUT_NANOS,
            roundCount,
            reply -> {
              if (reply instanceof SnapshotOffer offer) {
                download(source, offer);
              } else {
                requestOffer(sources);
              }
            });
  }

  private void download(String source, SnapshotOffer offer) {
    new SnapshotDownload(
            context,
            replicas.store.getSegments(),
            source,
            offer,
            replica::isClosed,
            (localFileIds, isComplete) -> {
              if (isComplete) {
                install(source, offer, localFileIds);
              } else {
                fail(source, offer, localFileIds, false);
              }
            })
        .advance();
  }

  private void install(String source, SnapshotOffer offer, Long2LongMap localFileIds) {
    MachineImage image = offer.image().mapFileIds(localFileIds::get);
    replicas.openStores(
        replica.getGroupId(),
        image,
        stores -> {
          context.rpc().send(source, new SnapshotRelease(offer.sessionId(), false));
          replica.installSnapshot(offer.metadata(), image.metadata(), stores);
        },
        () -> fail(source, offer, localFileIds, true));
  }

  private void fail(
      String source, SnapshotOffer offer, Long2LongMap localFileIds, boolean isCorrupt) {
    context.rpc().send(source, new SnapshotRelease(offer.sessionId(), isCorrupt));
    localFileIds.values().forEach((long fileId) -> replicas.store.releaseFile(fileId));
    context.scheduler().schedule(10 * RETRY_DELAY_NANOS, replica::abandonSnapshotFetch);
  }
}
