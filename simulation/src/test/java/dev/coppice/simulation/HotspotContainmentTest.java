package dev.coppice.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.simulation.HotspotContainment.Target;
import org.junit.jupiter.api.Test;

class HotspotContainmentTest {
  private static final int HOT_SECONDS = 8;

  /** Without caches, the cell is offered about five times its capacity throughout. */
  @Test
  void overloadedCellAffectsOnlyItsNodesAndOnlyWhileItIsOverloaded() {
    var simulation =
        new HotspotContainment(
            /* serverCount= */ 24,
            /* clientCount= */ 50,
            /* clusterCount= */ 16,
            /* costFactor= */ 5,
            /* hotQueriesPerClient= */ 60,
            /* isBalancerEnabled= */ false,
            /* seed= */ 1);

    runHotspot(simulation);

    assertThat(simulation.downNodeIds).isEmpty();
    assertThat(simulation.requestCounts.get(Target.OTHER_NODES)).isGreaterThan(1000);
    assertThat(simulation.failures)
        .hasSizeGreaterThan(10_000)
        .allMatch(failure -> failure.target() != Target.OTHER_NODES)
        .allMatch(failure -> failure.second() <= HOT_SECONDS);
  }

  /**
   * The demand is half of the cluster's capacity. Writes wait for up to 10 s, so their end lags.
   */
  @Test
  void scaleOutMarksNoNodeAsDownAndItsFailuresEnd() {
    var simulation =
        new HotspotContainment(
            /* serverCount= */ 64,
            /* clientCount= */ 100,
            /* clusterCount= */ 16,
            /* costFactor= */ 10,
            /* hotQueriesPerClient= */ 30,
            /* isBalancerEnabled= */ true,
            /* seed= */ 1);

    runHotspot(simulation);

    assertThat(simulation.downNodeIds).isEmpty();
    assertThat(simulation.failures).allMatch(failure -> failure.second() < HOT_SECONDS + 5);
    KnownIssue.expectExcess(simulation.failures.size(), 0, /* knownLimit= */ 35_000);
  }

  @Test
  void faultsAfterAHotspotFailNoRequest() {
    HotspotContainment simulation = startHotspot(createSmallCluster());
    runHotspot(simulation);
    simulation.failures.clear();

    simulation.killNodes(2);
    simulation.runSeconds(20);
    simulation.isolateNodes(2, /* seconds= */ 10);
    simulation.runSeconds(22);

    assertThat(simulation.impairedNodeIds).hasSize(4).containsAll(simulation.downNodeIds);
    assertThat(simulation.failures).isEmpty();
  }

  @Test
  void hotspotOfSeveralCellsMarksNoNodeAsDownAndItsFailuresEnd() {
    MeteredCluster cluster = createSmallCluster();
    cluster.enlargeCluster(0);
    HotspotContainment simulation = startHotspot(cluster);

    runHotspot(simulation);

    assertThat(simulation.downNodeIds).isEmpty();
    assertThat(simulation.failures).allMatch(failure -> failure.second() < HOT_SECONDS + 5);
    KnownIssue.expectExcess(simulation.failures.size(), 0, /* knownLimit= */ 5000);
  }

  private static MeteredCluster createSmallCluster() {
    return new MeteredCluster(
        /* serverCount= */ 32,
        /* clientCount= */ 50,
        /* clusterCount= */ 16,
        /* isBalancerEnabled= */ true,
        /* seed= */ 1);
  }

  private static HotspotContainment startHotspot(MeteredCluster cluster) {
    return new HotspotContainment(cluster, /* costFactor= */ 5, /* hotQueriesPerClient= */ 30);
  }

  private static void runHotspot(HotspotContainment simulation) {
    simulation.runSeconds(HOT_SECONDS);
    simulation.endHotspot();
    simulation.runSeconds(18);
  }
}
