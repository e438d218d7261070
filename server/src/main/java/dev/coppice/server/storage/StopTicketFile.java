package dev.coppice.server.storage;

import dev.coppice.protocol.cluster.Ids;
import dev.coppice.protocol.codec.RecordCodec;
import java.io.UncheckedIOException;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The intact indexes of a node that has stopped in an orderly way. Any copy of the disk has this
 * file too, so they count only for the one run from which the directory accepts the ticket. The
 * file has a CRC-32C, and then the {@link Contents}.
 */
public final class StopTicketFile {
  private static final Logger LOGGER = LoggerFactory.getLogger(StopTicketFile.class);
  private static final String NAME = "stop-ticket";
  private static final RecordCodec<Contents> CODEC = RecordCodec.of(Contents.class);

  /** See {@code RaftNode.getIntactIndex}. */
  public record IntactIndex(long groupId, long memberId, long index) {}

  /** A ticket, and the last {@link SyncPosition} of the run that has got it. */
  public record Contents(long ticketId, long salt, long sequence, List<IntactIndex> indexes) {}

  private final Disk disk;

  public StopTicketFile(Disk disk) {
    this.disk = disk;
  }

  /**
   * Moves the intact indexes from the machine's memory to the disk. If both had them, two copies of
   * the disk could each count as intact. Those of the directory stay, because it must recover
   * before it can accept a ticket. The node must not send or sync anything afterwards.
   */
  public void writeTicket(long ticketId) {
    CommitPositions positions = disk.getCommitPositions();
    SyncPosition position = positions.getSyncPosition();
    if (position == null) {
      return;
    }
    try (Disk.Writer writer = disk.create(NAME)) {
      List<IntactIndex> indexes =
          positions.takeIntactIndexes(Ids.DIRECTORY).stream()
              .map(slot -> new IntactIndex(slot.groupId(), slot.memberId(), slot.intactIndex()))
              .toList();
      byte[] bytes =
          CODEC.encode(new Contents(ticketId, position.salt(), position.sequence(), indexes));
      byte[] checksum = ByteBuffer.allocate(Integer.BYTES).putInt(computeChecksum(bytes)).array();
      writer.append(List.of(MemorySegment.ofArray(checksum), MemorySegment.ofArray(bytes)));
      writer.sync();
      disk.syncDirectory();
    } catch (UncheckedIOException e) {
      LOGGER.warn(
          "The next start may wait for other nodes, because {} cannot be written: {}",
          NAME,
          e.getMessage());
    }
  }

  /** Returns null unless the file is complete, and the replayed log has its sync position. */
  public @Nullable Contents findTicket() {
    byte[] file = disk.list().contains(NAME) ? disk.read(NAME) : new byte[0];
    if (file.length <= Integer.BYTES) {
      return null;
    }
    byte[] bytes = Arrays.copyOfRange(file, Integer.BYTES, file.length);
    if (ByteBuffer.wrap(file).getInt() != computeChecksum(bytes)) {
      return null;
    }
    Contents contents = CODEC.decode(bytes);
    return disk.getCommitPositions()
            .hasReplayed(new SyncPosition(contents.salt(), contents.sequence()))
        ? contents
        : null;
  }

  public void deleteTicket() {
    disk.delete(NAME);
  }

  private static int computeChecksum(byte[] bytes) {
    var checksum = new CRC32C();
    checksum.update(bytes);
    return (int) checksum.getValue();
  }
}
