package dev.coppice.protocol.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.protocol.cluster.Fact.Placement;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.protocol.message.ClientMessage.MapPageRequest;
import dev.coppice.protocol.net.EventLoop;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class MapPagerTest {
  private final EventLoop loop = new EventLoop("test", failure -> {});

  @AfterEach
  void closeLoop() {
    loop.close();
  }

  @Test
  void sendsSmallMapInOneCurrentPage() {
    ClusterMap source = SyntheticMap.create("unused:1", 3, 4, 4);
    var pager = new MapPager(source, loop);
    assertThat(pager.getPage(MapPageRequest.FIRST).nextRequest()).isNull();
    source.publish(List.of(Placement.createRetired(2)));

    assertEqualMaps(ClusterMap.create(pager.getPage(MapPageRequest.FIRST)), source);
  }

  @Test
  void claimsVersionOnlyWithLastPage() {
    ClusterMap source = SyntheticMap.create("unused:1", 10, 60, 60);
    var pager = new MapPager(source, loop);
    ClusterMap copy = ClusterMap.create(pager.getPage(MapPageRequest.FIRST));
    assertThat(copy.getNodes()).hasSize(10);
    assertThat(copy.getPlacement(Ids.getShardGroupId(0))).isNotNull();
    int pageCount = 1;
    for (; copy.getNextPageRequest() != null; pageCount++) {
      assertThat(copy.getVersion()).isZero();
      copy.mergePage(pager.getPage(copy.getNextPageRequest()));
    }

    assertThat(pageCount).isGreaterThan(3);
    assertEqualMaps(copy, source);
  }

  @Test
  void restartsOnAnotherNodeAndCatchesUpWithDelta() {
    ClusterMap source = SyntheticMap.create("unused:1", 10, 60, 60);
    ClusterMap copy = ClusterMap.create(new MapPager(source, loop).getPage(MapPageRequest.FIRST));
    var otherPager = new MapPager(source, loop);
    for (long label = 2; copy.getNextPageRequest() != null; label++) {
      copy.mergePage(otherPager.getPage(copy.getNextPageRequest()));
      source.publish(List.of(Placement.createRetired(label)));
    }
    copy.merge(source.createDelta(copy.getVersion()));

    assertEqualMaps(copy, source);
  }

  @Test
  void answersInvalidPageIndexWithFirstPage() {
    var pager = new MapPager(SyntheticMap.create("unused:1", 10, 60, 60), loop);
    MapPageRequest second = pager.getPage(MapPageRequest.FIRST).nextRequest();

    for (int pageIndex : new int[] {-1, Integer.MAX_VALUE}) {
      assertThat(pager.getPage(new MapPageRequest(second.snapshotId(), pageIndex)).nextRequest())
          .isEqualTo(second);
    }
  }

  private static void assertEqualMaps(ClusterMap actual, ClusterMap expected) {
    assertThat(actual.getVersion()).isEqualTo(expected.getVersion());
    assertThat(Set.copyOf(actual.createDelta(0).facts()))
        .isEqualTo(Set.copyOf(expected.createDelta(0).facts()));
    assertThat(actual.getUnpublishedFacts()).isEmpty();
  }
}
