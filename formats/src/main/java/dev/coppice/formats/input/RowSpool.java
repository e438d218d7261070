package dev.coppice.formats.input;

import it.unimi.dsi.fastutil.floats.FloatArrayList;
import java.io.Closeable;
import java.io.IOException;
import java.util.OptionalLong;

/** Stores parsed rows in temporary binary files, so that a file is parsed only once. */
public final class RowSpool implements Closeable {
  private final ReadOptions options;
  private final SpoolFile vectorFile = new SpoolFile();
  private final SpoolFile idFile = new SpoolFile();
  private final SpoolFile payloadFile = new SpoolFile();
  private final PayloadLines.Writer payloads = new PayloadLines.Writer(payloadFile);
  private long rowCount;
  private boolean hasIds;
  private boolean isEmptyAllowed;

  public RowSpool(ReadOptions options) throws IOException {
    this.options = options;
  }

  public void addRow(OptionalLong id, FloatArrayList vector, byte[] payload) throws IOException {
    options.checkDimension(vector.size());
    if (rowCount > 0 && id.isPresent() != hasIds) {
      throw new IllegalArgumentException(
          hasIds ? "the id is missing" : "the row has an id, but earlier rows have none");
    }
    rowCount++;
    payloads.addPayload(payload);
    hasIds = id.isPresent();
    if (hasIds) {
      idFile.appendLong(id.getAsLong());
    }
    for (int index = 0; index < vector.size(); index++) {
      vectorFile.appendFloat(vector.getFloat(index));
    }
  }

  /** Accepts a file without rows, which states that it has none. */
  public void allowEmpty() {
    isEmptyAllowed = true;
  }

  /** Returns whether the file has no rows, and does not state that. */
  public boolean lacksRows() {
    return rowCount == 0 && !isEmptyAllowed;
  }

  public FileContent mapContent() throws IOException {
    return new FileContent(
        BinaryMatrices.openFloats(vectorFile.mapContent(), options.dimension()),
        hasIds ? idFile.mapLongs() : null,
        payloads.hasPayloads() ? new PayloadLines(payloadFile.mapContent(), rowCount) : null);
  }

  @Override
  public void close() throws IOException {
    try (vectorFile;
        payloadFile) {
      idFile.close();
    }
  }
}
