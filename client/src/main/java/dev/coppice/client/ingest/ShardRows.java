package dev.coppice.client.ingest;

import dev.coppice.protocol.message.LookupMessage.PointRows;

/** The rows of one ID shard among a range of an importer's rows, in their order. */
public interface ShardRows {
  long getRowCount();

  /** Returns the size of the vectors and payloads. */
  long getByteCount();

  int getChunkCount();

  /** Reads a chunk, any number of times. */
  PointRows readChunk(int chunkIndex);
}
