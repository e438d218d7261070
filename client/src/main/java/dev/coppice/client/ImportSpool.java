package dev.coppice.client;

import dev.coppice.client.ingest.ShardRows;
import dev.coppice.protocol.cluster.CollectionSpec;
import dev.coppice.protocol.codec.RecordCodec;
import dev.coppice.protocol.message.LookupMessage.PointRows;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;

/** The rows of an import that are not sent yet, by ID shard, in a temporary file. */
final class ImportSpool implements AutoCloseable {
  /**
   * A shard's rows become one segment. With more than half of the largest segment's rows or vector
   * bytes, no merge writes them again.
   */
  private static final int FULL_PART_ROW_COUNT = 300_000;

  private static final long FULL_PART_BYTES = 140 << 20;

  /** A node adds a chunk to a buffer in one turn of its event loop. */
  private static final int MAX_CHUNK_ROW_COUNT = 4096;

  /** In a heap of 2 GiB, an array of 512 KiB or more takes regions of its own, which is slow. */
  private static final int CHUNK_BYTES = 448 << 10;

  /** An importer has two spools at a time. */
  private static final int FREE_SPACE_DIVISOR = 5;

  private static final RecordCodec<PointRows> CODEC = RecordCodec.of(PointRows.class);

  /** One shard's rows. The client's I/O thread reads them once all have been added. */
  private final class Part implements ShardRows {
    final LongArrayList offsets = new LongArrayList();
    final IntArrayList lengths = new IntArrayList();
    long rowCount;
    long byteCount;

    @Override
    public long getRowCount() {
      return rowCount;
    }

    @Override
    public long getByteCount() {
      return byteCount;
    }

    @Override
    public int getChunkCount() {
      return offsets.size();
    }

    @Override
    public PointRows readChunk(int chunkIndex) {
      byte[] bytes = new byte[lengths.getInt(chunkIndex)];
      try {
        synchronized (file) {
          file.seek(offsets.getLong(chunkIndex));
          file.readFully(bytes);
        }
      } catch (IOException e) {
        throw new UncheckedIOException("cannot read the rows from java.io.tmpdir: " + e, e);
      }
      return CODEC.decode(bytes);
    }
  }

  /** Unlike a channel, it stays open when the importer's thread is interrupted. */
  private final RandomAccessFile file;

  private final long maxFileBytes;
  private final ShardBatcher batcher;
  private final Part[] parts;
  private long fileBytes;
  private boolean hasFullPart;

  ImportSpool(CollectionSpec collection, Path temporaryDirectory) throws IOException {
    maxFileBytes = Files.getFileStore(temporaryDirectory).getUsableSpace() / FREE_SPACE_DIVISOR;
    Path path = Files.createTempFile(temporaryDirectory, "coppice-import", null);
    file = new RandomAccessFile(path.toFile(), "rw");
    if (!path.toFile().delete()) {
      path.toFile().deleteOnExit(); // Windows deletes no open file.
    }
    int chunkRowCount =
        Math.clamp(
            CHUNK_BYTES / (Long.BYTES + (long) Float.BYTES * collection.dimension()),
            1,
            MAX_CHUNK_ROW_COUNT);
    batcher = new ShardBatcher(collection, 0, () -> chunkRowCount, this::appendChunk);
    parts = new Part[collection.shardCount()];
    Arrays.setAll(parts, _ -> new Part());
  }

  void add(PointBatch points) {
    batcher.add(points);
  }

  /** Returns whether the rows should be sent now. */
  boolean isFull() {
    return hasFullPart || fileBytes >= maxFileBytes;
  }

  /** Writes the buffered rows, so that {@link #getRows} has all. */
  void flush() {
    batcher.flush();
  }

  ShardRows getRows(int shardIndex) {
    return parts[shardIndex];
  }

  @Override
  public void close() throws IOException {
    file.close();
  }

  private void appendChunk(PointBatch batch, int shardIndex) {
    byte[] bytes = CODEC.encode(new PointRows(batch.ids(), batch.vectors(), batch.payloads()));
    try {
      file.write(bytes);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot write the rows to java.io.tmpdir: " + e, e);
    }
    Part part = parts[shardIndex];
    part.offsets.add(fileBytes);
    part.lengths.add(bytes.length);
    part.rowCount += batch.ids().length;
    part.byteCount += batch.getByteCount();
    fileBytes += bytes.length;
    hasFullPart |= part.rowCount >= FULL_PART_ROW_COUNT || part.byteCount >= FULL_PART_BYTES;
  }
}
