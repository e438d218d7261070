package dev.coppice.protocol.map;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.coppice.protocol.cluster.Fact.NodeRecord;
import dev.coppice.protocol.message.MapMessage.MapDelta;
import dev.coppice.protocol.message.MapMessage.MapPage;
import dev.coppice.protocol.message.MapMessage.MapPageRequest;
import dev.coppice.protocol.rpc.ClusterMap;
import dev.coppice.protocol.rpc.Rpc;
import java.util.List;
import java.util.stream.Stream;

/** Completes a map that was created from {@link MapServer#createJoinDelta}, page by page. */
public final class MapDownload {
  private static final long TIMEOUT_NANOS = SECONDS.toNanos(5);
  private static final long RETRY_DELAY_NANOS = MILLISECONDS.toNanos(200);
  private static final int ASSUMED_FAILURE_COUNT = 4;

  /** Another source starts again at the first page, so a source may fail a few times in a row. */
  private static final int MAX_FAILURE_COUNT = 3;

  private final Rpc rpc;
  private final ClusterMap map;
  private final List<String> sources;
  private final Runnable onComplete;
  private int sourceIndex;
  private int failureCount;

  private MapDownload(Rpc rpc, ClusterMap map, List<String> seeds, Runnable onComplete) {
    this.rpc = rpc;
    this.map = map;
    this.onComplete = onComplete;
    Stream<String> members =
        map.getNodes().stream().filter(node -> !node.isEvicted()).map(NodeRecord::address);
    sources = Stream.concat(seeds.stream(), members).distinct().toList();
  }

  /** Runs {@code onComplete} once {@code map} has all pages, at once if it lacks none. */
  public static void completeMap(Rpc rpc, ClusterMap map, List<String> seeds, Runnable onComplete) {
    if (map.getNextPageRequest() != null) {
      new MapDownload(rpc, map, seeds, onComplete).requestPage(MapPageRequest.FIRST);
    } else {
      onComplete.run();
    }
  }

  private void requestPage(MapPageRequest request) {
    rpc.call(
        sources.get(sourceIndex),
        request,
        TIMEOUT_NANOS,
        ASSUMED_FAILURE_COUNT,
        reply -> {
          if (reply instanceof MapPage page && map.canMerge(page.delta())) {
            map.mergePage(page);
            requestNextPage();
          } else if (reply instanceof MapPage firstPage && isOfDescendant(firstPage.delta())) {
            map.replaceFacts(firstPage);
            requestNextPage();
          } else {
            retryRequest(request);
          }
        });
  }

  private boolean isOfDescendant(MapDelta delta) {
    return delta.clusterId() == map.getClusterId()
        && delta.getHistory().includes(map.getHistory().getId());
  }

  private void requestNextPage() {
    failureCount = 0;
    MapPageRequest nextRequest = map.getNextPageRequest();
    if (nextRequest == null) {
      onComplete.run();
    } else {
      requestPage(nextRequest);
    }
  }

  private void retryRequest(MapPageRequest request) {
    if (request.pageIndex() == 0 || ++failureCount >= MAX_FAILURE_COUNT) {
      sourceIndex = (sourceIndex + 1) % sources.size();
    }
    rpc.getScheduler().schedule(RETRY_DELAY_NANOS, () -> requestPage(request));
  }
}
