package dev.coppice.server.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.coppice.raft.LogPosition;
import dev.coppice.server.storage.CommitPositions.Slot;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Backs {@link CommitPositions} with a file in tmpfs. A slot is four i64: the group id, member id,
 * term and index. It lies within one page, so a killed process writes all of it or none. The node
 * runs without the file if that is unusable.
 */
final class CommitPositionFile implements AutoCloseable {
  static final Path DEFAULT_DIRECTORY = Path.of("/dev/shm");

  private static final Logger LOGGER = LoggerFactory.getLogger(CommitPositionFile.class);
  private static final int SLOT_BYTES = 4 * Long.BYTES;

  private final Path path;
  private final CommitPositions positions;
  private @Nullable FileChannel channel;

  /** Opens or creates the file of {@code dataDirectory} in {@code memoryDirectory}. */
  CommitPositionFile(Path memoryDirectory, Path dataDirectory) {
    byte[] name = dataDirectory.toAbsolutePath().normalize().toString().getBytes(UTF_8);
    path = memoryDirectory.resolve("coppice-commits-1-" + UUID.nameUUIDFromBytes(name));
    List<Slot> slots = List.of();
    try {
      slots = readSlots();
      LOGGER.info("The commit positions, which reveal a restored disk, are in {}", path);
    } catch (IOException | UnsupportedOperationException e) {
      disable(e);
    }
    positions = new CommitPositions(slots, this::writeSlot);
  }

  CommitPositions getPositions() {
    return positions;
  }

  @Override
  public void close() {
    FileChannel closedChannel = channel;
    channel = null;
    if (closedChannel != null) {
      try {
        closedChannel.close();
      } catch (IOException e) {
        LOGGER.debug("Cannot close {}", path, e);
      }
    }
  }

  private List<Slot> readSlots() throws IOException {
    channel =
        FileChannel.open(
            path,
            Set.of(CREATE, READ, WRITE, NOFOLLOW_LINKS),
            PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
    // Every user may create files in the directory.
    if (!Files.getOwner(path, NOFOLLOW_LINKS).equals(Files.getOwner(Path.of("/proc/self")))) {
      throw new IOException("the file belongs to another user");
    }
    ByteBuffer bytes = ByteBuffer.wrap(Channels.newInputStream(channel).readAllBytes());
    var slots = new ArrayList<Slot>();
    while (bytes.remaining() >= SLOT_BYTES) {
      slots.add(
          new Slot(
              slots.size(),
              bytes.getLong(),
              bytes.getLong(),
              new LogPosition(bytes.getLong(), bytes.getLong())));
    }
    return slots;
  }

  private void writeSlot(Slot slot) {
    if (channel == null) {
      return;
    }
    ByteBuffer bytes =
        ByteBuffer.allocate(SLOT_BYTES)
            .putLong(slot.groupId())
            .putLong(slot.memberId())
            .putLong(slot.position().term())
            .putLong(slot.position().index());
    try {
      channel.write(bytes.flip(), (long) slot.index() * SLOT_BYTES);
    } catch (IOException e) {
      disable(e);
    }
  }

  private void disable(Exception cause) {
    LOGGER.warn(
        "A restored disk may go undetected, because {} is unusable: {}", path, cause.toString());
    close();
  }
}
