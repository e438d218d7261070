package dev.coppice.cli;

import java.nio.file.Path;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Opens the data directory of a single node of each earlier release. */
class StoredNodeIT extends AbstractStoredDataIT {
  @ParameterizedTest
  @MethodSource("listReleases")
  void dataDirectoryOpensAndAcceptsWrites(Path release) throws Exception {
    PathUtils.copyDirectory(release.resolve("node"), directory.resolve("node-0"));
    assertNodesOpenAndAcceptWrites(/* nodeCount= */ 1, readExpectedPoints(release));
  }
}
