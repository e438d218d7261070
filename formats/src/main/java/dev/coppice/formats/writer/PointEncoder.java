package dev.coppice.formats.writer;

import java.io.Closeable;
import java.io.IOException;

/** Writes points to a file in one format. */
interface PointEncoder extends Closeable {
  void writePoint(long id, float[] vector, byte[] payload) throws IOException;

  /** Completes and closes the file. */
  void finishFile() throws IOException;
}
