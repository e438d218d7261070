package dev.coppice.protocol.message;

import dev.coppice.protocol.cluster.BulkImport;
import dev.coppice.protocol.message.LookupMessage.PointRows;
import dev.coppice.protocol.schema.Added;
import org.jspecify.annotations.Nullable;

/** The messages of an importer; see docs/protocols/import.md. Each is safe to repeat. */
public sealed interface ImportMessage extends ClientMessage {
  /** What an {@link ImportControl} asks for, besides the state of the import. */
  enum ImportAction {
    READ,
    /** Begins an import, if the last one has ended and has the request's {@code importId}. */
    BEGIN,
    /** Shows that the importer still runs. */
    RENEW,
    /** Reports that the ID shards have all rows of the importer. */
    FINISH,
    ABORT
  }

  /**
   * A request for the directory, through any node. The sender repeats it until the state in the
   * reply shows its effect. {@link BulkImport} describes the components.
   */
  @Added
  record ImportControl(
      int collectionId,
      ImportAction action,
      long importId,
      long key,
      int importerIndex,
      int importerCount,
      long timeoutMillis)
      implements ImportMessage {}

  /**
   * The collection's latest import.
   *
   * @param recoveryId that of the cluster's latest repair
   * @param stallMillis for how long {@code stallReason} has kept the import from advancing
   */
  @Added
  record ImportStatus(BulkImport state, long recoveryId, long stallMillis, String stallReason)
      implements ImportMessage {}

  /**
   * The rows of one ID shard among a range of an importer's rows. A position counts all rows of
   * that importer.
   *
   * @param uploadId random, and the same in all chunks of the part
   * @param byteCount about the size of the rows
   */
  record ImportPart(
      long importId,
      int importerIndex,
      long startPosition,
      long endPosition,
      long uploadId,
      int chunkCount,
      long byteCount) {}

  /**
   * Sends the chunk {@code chunkIndex} of a part or, without {@code rows}, asks for its progress.
   */
  @Added
  record ImportChunk(int shardIndex, ImportPart part, int chunkIndex, @Nullable PointRows rows)
      implements ImportMessage {}

  /**
   * The progress of a part.
   *
   * @param storedPosition the shard has committed the importer's rows up to this position
   * @param nextChunkIndex the chunk to send next, or {@link #NO_CHUNK}
   * @param failure if not empty, the upload has failed, and a new one may succeed
   */
  @Added
  record ImportProgress(long storedPosition, int nextChunkIndex, String failure)
      implements ImportMessage {
    public static final int NO_CHUNK = -1;
  }
}
