package dev.coppice.cli.cluster;

import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.commons.io.file.PathUtils;

/** A {@link LocalCluster} whose processes and files are removed on close, SIGINT or SIGTERM. */
public final class TemporaryCluster implements Closeable {
  private final Path directory;
  private final LocalCluster cluster;

  public TemporaryCluster(LocalClusterOptions options) throws IOException {
    directory = Files.createTempDirectory("coppice-");
    cluster = LocalCluster.open(directory, options);
    Runtime.getRuntime().addShutdownHook(new Thread(this::closeOnShutdown, "coppice-cleanup"));
  }

  public LocalCluster getCluster() {
    return cluster;
  }

  @Override
  public synchronized void close() throws IOException {
    cluster.close();
    if (Files.exists(directory)) {
      PathUtils.deleteDirectory(directory);
      cluster.deleteCommitPositions();
    }
  }

  private void closeOnShutdown() {
    try {
      close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
