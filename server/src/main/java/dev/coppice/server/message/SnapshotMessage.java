package dev.coppice.server.message;

import dev.coppice.protocol.schema.Added;
import dev.coppice.raft.state.Entry;
import dev.coppice.raft.state.LogPosition;
import dev.coppice.raft.state.SnapshotMetadata;
import java.util.List;

/** The transfer of a replica's checkpoint and segment files. */
public sealed interface SnapshotMessage extends NodeMessage {
  /** Asks a group's leader where the replica on {@code nodeId} should copy a snapshot from. */
  record SnapshotSourceRequest(long groupId, long nodeId) implements SnapshotMessage {}

  /**
   * The reply to a {@link SnapshotSourceRequest}.
   *
   * @param isPaced the copy is for a new voter and yields to queries
   */
  record SnapshotSourceReply(long nodeId, @Added boolean isPaced) implements SnapshotMessage {}

  /**
   * Asks a replica to pin a snapshot whose index is at least {@code minIndex}.
   *
   * @param allowsRelay whether a replica that is still copying may offer what it receives
   * @param nodeId the receiver
   */
  record SnapshotRequest(long groupId, long minIndex, boolean allowsRelay, @Added long nodeId)
      implements SnapshotMessage {}

  /** Asks a member to copy the attachment of a future entry from the leader, and then to reply. */
  @Added
  record AttachmentNotice(long groupId, long attachmentId, long leaderNodeId)
      implements SnapshotMessage {}

  /** Asks a leader for an attachment, which it offers to {@code nodeId} like a snapshot. */
  @Added
  record AttachmentRequest(long groupId, long attachmentId, long nodeId)
      implements SnapshotMessage {}

  /** A pinned snapshot. {@code fileSizes} follows the order of {@code image.getFileIds()}. */
  record SnapshotOffer(
      long sessionId, SnapshotMetadata metadata, MachineImage image, long[] fileSizes)
      implements SnapshotMessage {}

  /** Reads a pinned file from {@code offset}. */
  record ChunkRequest(long sessionId, long fileId, long offset) implements SnapshotMessage {}

  /** The next bytes of a file. */
  record ChunkReply(byte[] bytes) implements SnapshotMessage {}

  /** Keeps the spool that a snapshot for {@code nodeId} has started. It has no reply. */
  @Added
  record SpoolRenewal(long groupId, long nodeId) implements SnapshotMessage {}

  /** Asks the source of a snapshot for the applied entries that follow {@code previous}. */
  @Added
  record SpoolRequest(long groupId, long nodeId, LogPosition previous) implements SnapshotMessage {}

  /**
   * The reply to a {@link SpoolRequest}.
   *
   * @param term the source's present one
   * @param isLast the source has applied no later entry
   */
  @Added
  record SpoolReply(long term, List<Entry> entries, boolean isLast) implements SnapshotMessage {}

  /** Ends a snapshot session. {@code isCorrupt} asks the source to verify its files. */
  record SnapshotRelease(long sessionId, boolean isCorrupt) implements SnapshotMessage {}
}
