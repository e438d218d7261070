package dev.coppice.cli;

import java.nio.file.Path;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Loads the exports and backups of earlier releases. */
class StoredExportIT extends AbstractStoredDataIT {
  @ParameterizedTest
  @MethodSource("listReleases")
  void exportImports(Path release) throws Exception {
    cluster.create(1, "--dimension", DIMENSION, "--id-shards", 1);
    cluster.run("import", release.resolve("export.npy")).checkSuccess();
    assertClusterHolds(readExpectedPoints(release));
  }

  @ParameterizedTest
  @MethodSource("listReleasesWithBackups")
  void backupRestores(Path release) throws Exception {
    Path backup = directory.resolve("backup");
    PathUtils.copyDirectory(release.resolve("backup"), backup);
    cluster.create(1, "--dimension", DIMENSION, "--id-shards", 1);
    cluster.run("backup", "restore", backup).checkSuccess();
    assertClusterHolds(readExpectedPoints(release));
    assertClusterHoldsCatalog();
  }
}
