package dev.coppice.protocol.message;

import dev.coppice.payload.Condition;
import dev.coppice.payload.Payloads;
import dev.coppice.protocol.schema.Added;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads of an ID shard: gets, scrolls, exports and backups. */
public sealed interface LookupMessage extends ClientMessage {
  /** A request that names its ID shard. */
  sealed interface ShardLookup extends LookupMessage {
    int shardIndex();
  }

  /** A count or a page, whose work follows the size of the shard. */
  sealed interface ShardScan extends ShardLookup {
    @Nullable Condition condition();

    ShardScan withoutCondition();
  }

  /**
   * A scan that runs only while its caller repeats this request. It needs {@code
   * FeatureLevel.VERSIONED_CATALOG}.
   *
   * @param scanId a random number, which the repetitions share
   * @param filterId if not 0, the node keeps the condition under this random number for the other
   *     scans of the lookup. A {@code scan} without a condition then refers to it.
   * @param waitMillis the time after which the reply is {@link ScanPending}
   * @param isLeaderUnreachable a follower must run the scan, instead of naming the leader
   */
  @Added
  record PolledScan(
      ShardScan scan, long scanId, long filterId, int waitMillis, boolean isLeaderUnreachable)
      implements ShardLookup {
    @Override
    public int shardIndex() {
      return scan.shardIndex();
    }
  }

  /** The scan continues if its caller repeats the request at once. */
  @Added
  record ScanPending() implements LookupMessage {}

  /** The caller must repeat the request with its condition. */
  @Added
  record FilterUnknown() implements LookupMessage {}

  /** Reads one point from its ID shard. */
  record GetRequest(long id) implements LookupMessage {}

  /** The vector, or null if the id is absent, and the payload of the same version. */
  record GetReply(float @Nullable [] vector, @Added byte[] payload) implements LookupMessage {
    public GetReply(float @Nullable [] vector) {
      this(vector, Payloads.NONE);
    }
  }

  /** Points, with those of their vectors and payloads that a {@link Projection} asks for. */
  record PointRows(long[] ids, float[] vectors, List<byte[]> payloads) {}

  /** Reads points of one ID shard. */
  @Added
  record GetPointsRequest(int shardIndex, long[] ids, Projection projection)
      implements ShardLookup {}

  /** The points among the first {@code readCount} ids, in their order. The others did not fit. */
  @Added
  record GetPointsReply(PointRows points, int readCount) implements LookupMessage {}

  /**
   * Reads up to {@code limit} matching points in the order of their unsigned ids, from {@code
   * firstId} on.
   *
   * @param condition null matches every point
   */
  @Added
  record ScrollRequest(
      int shardIndex, @Nullable Condition condition, long firstId, int limit, Projection projection)
      implements ShardScan {
    @Override
    public ShardScan withoutCondition() {
      return new ScrollRequest(shardIndex, null, firstId, limit, projection);
    }
  }

  /** {@code nextId} is the first match that did not fit, if {@code hasMore}. */
  @Added
  record ScrollReply(PointRows points, boolean hasMore, long nextId) implements LookupMessage {}

  /** Counts the points of one ID shard that match {@code condition}, or all if it is null. */
  @Added
  record CountRequest(int shardIndex, @Nullable Condition condition) implements ShardScan {
    @Override
    public ShardScan withoutCondition() {
      return new CountRequest(shardIndex, null);
    }
  }

  /** The number of matches. */
  @Added
  record CountReply(long count) implements LookupMessage {}

  /**
   * Makes the shard's leader upload a snapshot; see docs/protocols/backup.md. A repeated {@code
   * uploadId} only asks for the progress.
   *
   * @param target a directory, or {@code s3://BUCKET/PREFIX}
   * @param baseIndex that of the shard in the backup to build on, or null
   * @param isLeaderUnreachable a follower may upload instead. One of 0.7.0 names the leader anyway.
   */
  @Added
  record BackupRequest(
      int shardIndex,
      String target,
      long backupId,
      @Nullable StoredObject baseIndex,
      long uploadId,
      @Added boolean isLeaderUnreachable)
      implements ShardLookup {
    public BackupRequest(
        int shardIndex,
        String target,
        long backupId,
        @Nullable StoredObject baseIndex,
        long uploadId) {
      this(shardIndex, target, backupId, baseIndex, uploadId, /* isLeaderUnreachable= */ false);
    }

    public BackupRequest withUnreachableLeader() {
      return new BackupRequest(
          shardIndex, target, backupId, baseIndex, uploadId, /* isLeaderUnreachable= */ true);
    }

    public BackupRequest withUploadId(long newUploadId) {
      return new BackupRequest(shardIndex, target, backupId, baseIndex, newUploadId);
    }
  }

  /**
   * The progress of an upload.
   *
   * @param stepCount grows while the upload advances
   * @param result present once the upload is durable
   * @param failure if not empty, the upload has failed, and a new one may succeed
   */
  @Added
  record BackupProgress(long stepCount, @Nullable ShardBackup result, String failure)
      implements LookupMessage {}

  /** Restarts the timeout of an export cursor, or closes the cursor. */
  enum CursorAction {
    RENEW,
    RELEASE
  }

  /**
   * Reads the next page of an ID shard. {@code cursorId} 0 opens a snapshot of the shard.
   *
   * @param action if not null, it replaces the read, and the reply is an {@link OkReply}
   * @param acceptsPayloads always true; release 0.7.0 sends no payload otherwise
   */
  record ExportRequest(
      int shardIndex,
      long cursorId,
      @Added @Nullable CursorAction action,
      @Added boolean acceptsPayloads)
      implements ShardLookup {
    public ExportRequest(int shardIndex, long cursorId, @Nullable CursorAction action) {
      this(shardIndex, cursorId, action, /* acceptsPayloads= */ true);
    }

    public ExportRequest(int shardIndex, long cursorId) {
      this(shardIndex, cursorId, null);
    }
  }

  /**
   * One page. {@code cursorId} is valid on the same node, and is 0 after the last page.
   *
   * @param acceptsAction unused
   * @param payloads one per id, or none
   */
  record ExportReply(
      long cursorId,
      long[] ids,
      float[] vectors,
      @Added boolean acceptsAction,
      @Added List<byte[]> payloads)
      implements LookupMessage {
    public ExportReply(long cursorId, long[] ids, float[] vectors, List<byte[]> payloads) {
      this(cursorId, ids, vectors, /* acceptsAction= */ cursorId != 0, payloads);
    }
  }
}
