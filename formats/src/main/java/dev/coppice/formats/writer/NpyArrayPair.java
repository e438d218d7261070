package dev.coppice.formats.writer;

import dev.coppice.client.PointBatch;
import dev.coppice.formats.export.ExportSource;
import dev.coppice.formats.export.ExportTrailer;
import dev.coppice.formats.input.PayloadLines;
import dev.coppice.formats.input.SpoolFile;
import dev.coppice.formats.npy.NpyAppender;
import dev.coppice.formats.npy.NpyType;
import java.io.Closeable;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** Appends float32 vectors and their payloads to one .npy file and their uint64 ids to another. */
final class NpyArrayPair implements Closeable {
  private static final int COPY_BYTES = 1 << 20;

  private final Path vectorPath;
  private final NpyAppender vectors;
  private final NpyAppender ids;

  /** Holds the payloads until the vectors have ended. It is beside the export, which has space. */
  private final SpoolFile payloadFile;

  private final PayloadLines.Writer payloads;
  private long rowCount;

  /** The caller must hold the lock of {@code finalPath}, the name that the vectors end under. */
  NpyArrayPair(Path finalPath, Path vectorPath, Path idPath, int dimension) throws IOException {
    this.vectorPath = vectorPath;
    vectors = new NpyAppender(vectorPath, NpyType.FLOAT32, dimension);
    ids = new NpyAppender(idPath, NpyType.UINT64);
    payloadFile =
        new SpoolFile(finalPath.resolveSibling("." + finalPath.getFileName() + ".payloads.tmp"));
    payloads = new PayloadLines.Writer(payloadFile);
  }

  long getRowCount() {
    return rowCount;
  }

  void appendBatch(PointBatch batch) throws IOException {
    vectors.appendFloats(batch.vectors());
    ids.appendLongs(batch.ids());
    for (int row = 0; row < batch.ids().length; row++) {
      payloads.addPayload(batch.getPayload(row));
    }
    rowCount += batch.ids().length;
  }

  /**
   * Completes both files, and returns the trailer. The trailer itself is not yet durable.
   *
   * @param source null for a part, whose manifest has the source
   */
  ExportTrailer finishFiles(@Nullable ExportSource source) throws IOException {
    int version = ExportTrailer.VERSION_WITHOUT_PAYLOADS;
    if (payloads.hasPayloads() || source != null) {
      appendPayloads();
      version = ExportTrailer.VERSION_WITH_PAYLOADS;
    }
    if (source != null) {
      appendLong(source.collectionKey());
      appendLong(source.filterHash());
      version = ExportTrailer.VERSION_WITH_SOURCE;
    }
    var trailer = new ExportTrailer(vectors.finishFile(), ids.finishFile(), version);
    trailer.appendTo(vectorPath);
    return trailer;
  }

  private void appendPayloads() throws IOException {
    MemorySegment lines = payloadFile.mapContent();
    for (long offset = 0; offset < lines.byteSize(); offset += COPY_BYTES) {
      vectors.appendTrailingBytes(
          lines
              .asSlice(offset, Math.min(COPY_BYTES, lines.byteSize() - offset))
              .toArray(ValueLayout.JAVA_BYTE));
    }
    appendLong(lines.byteSize());
  }

  private void appendLong(long value) throws IOException {
    vectors.appendTrailingBytes(
        ByteBuffer.allocate(Long.BYTES).order(ByteOrder.LITTLE_ENDIAN).putLong(value).array());
  }

  @Override
  public void close() throws IOException {
    try (ids;
        payloadFile) {
      vectors.close();
    }
  }
}
