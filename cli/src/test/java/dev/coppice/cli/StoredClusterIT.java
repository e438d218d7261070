package dev.coppice.cli;

import java.nio.file.Path;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Upgrades the clusters and catalogs of earlier releases by a full stop. */
class StoredClusterIT extends AbstractStoredDataIT {
  private static final int CLUSTER_NODE_COUNT = 3;

  @ParameterizedTest
  @MethodSource("listClusters")
  void clusterUpgradesByAFullStop(Path fixture) throws Exception {
    for (int index = 0; index < CLUSTER_NODE_COUNT; index++) {
      String name = "node-" + index;
      PathUtils.copyDirectory(fixture.resolve(name), directory.resolve(name));
    }
    assertNodesOpenAndAcceptWrites(CLUSTER_NODE_COUNT, readExpectedPoints(fixture));
  }

  @ParameterizedTest
  @MethodSource("listReleasesWithBackups")
  void catalogOpens(Path release) throws Exception {
    PathUtils.copyDirectory(release.resolve("node"), directory.resolve("node-0"));
    cluster.create(1, "--dimension", DIMENSION);
    assertClusterHoldsCatalog();
  }
}
