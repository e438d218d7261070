package dev.coppice.formats.writer;

import dev.coppice.client.PointBatch;
import dev.coppice.formats.AtomicFile;
import dev.coppice.formats.export.ExportIdFiles;
import dev.coppice.formats.export.ExportSource;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.locks.ReentrantLock;
import org.apache.commons.io.IOUtils;

/**
 * Writes float32 vectors with an {@link ExportTrailer}, and uint64 ids in a second .npy file.
 *
 * <p>Renaming the vectors is the commit. Before it, the earlier ids file is unchanged; after it,
 * the new ids are durable under a name that the trailer determines.
 */
final class NpyPointWriter implements PointWriter {
  /** On SIGTERM the renames finish, because NumPy programs do not read a pending file. */
  private static final ReentrantLock RENAME_LOCK = new ReentrantLock();

  static {
    Runtime.getRuntime().addShutdownHook(new Thread(RENAME_LOCK::lock, "coppice-export-commit"));
  }

  private final Deque<Closeable> resources = new ArrayDeque<>();
  private final List<Path> paths;
  private final ExportSource source;
  private final AtomicFile vectorFile;
  private final AtomicFile idFile;
  private final NpyArrayPair arrays;

  NpyPointWriter(Path path, int dimension, ExportSource source) throws IOException {
    this.source = source;
    paths = List.of(path, ExportIdFiles.selectOutputPath(path));
    try {
      resources.push(ExportLock.lockFile(path));
      vectorFile = new AtomicFile(paths.getFirst());
      resources.push(vectorFile);
      idFile = new AtomicFile(paths.getLast());
      resources.push(idFile);
      arrays =
          new NpyArrayPair(
              vectorFile.getPath(),
              vectorFile.getTemporaryPath(),
              idFile.getTemporaryPath(),
              dimension);
      resources.push(arrays);
    } catch (IOException | RuntimeException e) {
      close();
      throw e;
    }
  }

  @Override
  public void writeBatch(PointBatch batch) throws IOException {
    arrays.appendBatch(batch);
  }

  @Override
  public List<Path> commit() throws IOException {
    return commit(() -> {});
  }

  /** Commits, and runs {@code onRenamed} in each state that a crash can leave. */
  List<Path> commit(Runnable onRenamed) throws IOException {
    Path pendingPath = ExportIdFiles.getPendingPath(idFile.getPath(), arrays.finishFiles(source));
    vectorFile.sync();
    idFile.sync();
    RENAME_LOCK.lock();
    try {
      AtomicFile.renameFile(idFile.getTemporaryPath(), pendingPath);
      onRenamed.run();
      AtomicFile.renameFile(vectorFile.getTemporaryPath(), vectorFile.getPath());
      onRenamed.run();
      AtomicFile.renameFile(pendingPath, idFile.getPath());
      onRenamed.run();
    } finally {
      RENAME_LOCK.unlock();
    }
    AtomicFile.deleteSiblings(idFile.getPath(), ExportIdFiles.PENDING_SUFFIX_PATTERN);
    return paths;
  }

  @Override
  public void close() throws IOException {
    IOUtils.close(resources.toArray(Closeable[]::new));
  }
}
