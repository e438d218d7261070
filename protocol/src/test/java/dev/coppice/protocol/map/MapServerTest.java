package dev.coppice.protocol.map;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.protocol.cluster.Fact;
import dev.coppice.protocol.cluster.Fact.Placement;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.protocol.codec.MessageCodec;
import dev.coppice.protocol.message.ClientMessage;
import dev.coppice.protocol.message.MapMessage.MapCursor;
import dev.coppice.protocol.message.MapMessage.MapDelta;
import dev.coppice.protocol.message.MapMessage.MapPageRequest;
import dev.coppice.protocol.message.MapMessage.SyncReply;
import dev.coppice.protocol.message.MapMessage.SyncRequest;
import dev.coppice.protocol.net.EventLoop;
import dev.coppice.protocol.net.NettyTransport;
import dev.coppice.protocol.net.TransportSecurity;
import dev.coppice.protocol.rpc.ClusterMap;
import dev.coppice.protocol.rpc.Rpc;
import dev.coppice.protocol.rpc.SyntheticMap;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class MapServerTest {
  private final EventLoop loop = new EventLoop("test", failure -> {});

  @AfterEach
  void closeLoop() {
    loop.close();
  }

  @Test
  void sendsSmallMapInOneCurrentPage() {
    ClusterMap source = SyntheticMap.create("unused:1", 3, 4, 4);
    var server = new MapServer(source, loop);
    assertThat(server.getPage(MapPageRequest.FIRST).nextRequest()).isNull();
    source.publishFacts(List.of(Placement.createRetired(2)));

    assertEqualMaps(ClusterMap.create(server.getPage(MapPageRequest.FIRST)), source);
  }

  @Test
  void claimsVersionOnlyWithLastPage() {
    ClusterMap source = SyntheticMap.create("unused:1", 10, 60, 60);
    var server = new MapServer(source, loop);
    ClusterMap copy = ClusterMap.create(server.getPage(MapPageRequest.FIRST));
    assertThat(copy.getNodes()).hasSize(10);
    assertThat(copy.getPlacement(Ids.getShardGroupId(0))).isNotNull();
    int pageCount = 1;
    for (; copy.getNextPageRequest() != null; pageCount++) {
      assertThat(copy.getVersion()).isZero();
      copy.mergePage(server.getPage(copy.getNextPageRequest()));
    }

    assertThat(pageCount).isGreaterThan(3);
    assertEqualMaps(copy, source);
  }

  @Test
  void joiningNodeCompletesTheSummaryOfALargeMapFromASeedThatAnswers() throws Exception {
    ClusterMap source = SyntheticMap.create("unused:1", 10, 60, 60);
    var server = new MapServer(source, loop);
    MapDelta summary = MapServer.createJoinDelta(source);
    assertThat(summary.facts()).noneMatch(Fact.Region.class::isInstance);
    ClusterMap copy = ClusterMap.create(summary);
    var completion = new CompletableFuture<Boolean>();
    var codec = MessageCodec.of(List.of(ClientMessage.class));
    var transport = new NettyTransport(loop, codec, TransportSecurity.createPlaintext());
    loop.execute(
        () -> {
          var rpc = new Rpc(loop, transport, "seed:1");
          rpc.setRequestHandler(
              request -> request.reply(server.getPage((MapPageRequest) request.getMessage())));
          MapDownload.completeMap(
              rpc, copy, List.of("localhost:invalid", "seed:1"), () -> completion.complete(true));
        });

    completion.get(30, TimeUnit.SECONDS);
    assertEqualMaps(copy, source);
  }

  @Test
  void restartsOnAnotherNodeAndCatchesUpWithDelta() {
    ClusterMap source = SyntheticMap.create("unused:1", 10, 60, 60);
    ClusterMap copy = ClusterMap.create(new MapServer(source, loop).getPage(MapPageRequest.FIRST));
    var otherServer = new MapServer(source, loop);
    for (long label = 2; copy.getNextPageRequest() != null; label++) {
      copy.mergePage(otherServer.getPage(copy.getNextPageRequest()));
      source.publishFacts(List.of(Placement.createRetired(label)));
    }
    copy.merge(source.createDelta(copy.getVersion()));

    assertEqualMaps(copy, source);
  }

  @Test
  void marksAFactAsUnpublishedIfItChangesBeforeItsPageIsBuilt() {
    ClusterMap source = SyntheticMap.create("unused:1", 10, 60, 60);
    long version = source.getVersion();
    Fact outdated = requireNonNull(source.getPlacement(2));
    List<MapDelta> pages = MapServer.splitMap(source);
    source.publishFacts(List.of(Placement.createRetired(2)));

    ClusterMap copy = ClusterMap.create(pages.getFirst());
    pages.forEach(copy::merge);

    assertThat(copy.getVersion()).isEqualTo(version);
    assertThat(copy.getUnpublishedFacts()).containsExactly(outdated);
  }

  @Test
  void answersInvalidPageIndexWithFirstPage() {
    var server = new MapServer(SyntheticMap.create("unused:1", 10, 60, 60), loop);
    MapPageRequest second = server.getPage(MapPageRequest.FIRST).nextRequest();

    for (int pageIndex : new int[] {-1, Integer.MAX_VALUE}) {
      assertThat(server.getPage(new MapPageRequest(second.snapshotId(), pageIndex)).nextRequest())
          .isEqualTo(second);
    }
  }

  @Test
  void sendsEachUnpublishedFactOncePerSource() {
    ClusterMap source = SyntheticMap.create("unused:1", 3, 4, 4);
    var server = new MapServer(source, loop);
    Fact first = Placement.createRetired(2);
    Fact second = Placement.createRetired(3);
    source.learnFacts(List.of(first));
    SyncReply reply = server.getDelta(new SyncRequest(source.getVersion(), MapCursor.NONE));
    assertThat(reply.delta().facts()).containsExactly(first);
    assertThat(reply.delta().publishedVersions()).containsExactly(0);
    source.learnFacts(List.of(first, second));
    var nextRequest = new SyncRequest(source.getVersion(), reply.cursor());

    assertThat(server.getDelta(nextRequest).delta().facts()).containsExactly(second);
    assertThat(new MapServer(source, loop).getDelta(nextRequest).delta().facts())
        .containsExactly(first, second);
  }

  @Test
  void refusesSecondLargeDeltaButReportsEvictions() {
    ClusterMap source = SyntheticMap.create("unused:1", 10, 245, 245);
    Fact evicted = source.getNodes().iterator().next().createEvicted();
    source.publishFacts(List.of(evicted));
    var server = new MapServer(source, loop);
    var request = new SyncRequest(0, MapCursor.NONE);
    MapDelta first = server.getDelta(request).delta();
    SyncReply refusal = server.getDelta(request);
    SyncReply small = server.getDelta(new SyncRequest(source.getVersion() - 1, MapCursor.NONE));

    assertEqualMaps(ClusterMap.create(first), source);
    assertThat(refusal.delta().facts()).containsExactly(evicted);
    assertThat(refusal.delta().version()).isZero();
    assertThat(refusal.cursor()).isEqualTo(MapCursor.NONE);
    assertThat(small.delta().version()).isEqualTo(source.getVersion());
    var pacer = new DeltaPacer(loop);
    assertThat(pacer.tryAdmit(source.streamFacts(0, 0))).isFalse();
    assertThat(pacer.tryAdmit(source.streamFacts(source.getVersion() - 1, 0))).isTrue();
    assertThat(source.createDelta(source.getVersion() - 1).facts()).containsExactly(evicted);
    assertThat(small.delta().facts()).containsExactly(evicted);
  }

  private static void assertEqualMaps(ClusterMap actual, ClusterMap expected) {
    assertThat(actual.getVersion()).isEqualTo(expected.getVersion());
    assertThat(Set.copyOf(actual.createDelta(0).facts()))
        .isEqualTo(Set.copyOf(expected.createDelta(0).facts()));
    assertThat(actual.getUnpublishedFacts()).isEmpty();
  }
}
