package dev.coppice.server.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.coppice.raft.state.LogPosition;
import dev.coppice.server.runtime.Linux;
import dev.coppice.server.runtime.MachineId;
import dev.coppice.server.storage.CommitPositions.Header;
import dev.coppice.server.storage.CommitPositions.Slot;
import it.unimi.dsi.fastutil.HashCommon;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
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
 * Backs {@link CommitPositions} with a mapped file in tmpfs. It consists of blocks of eight i64.
 * The first has the machine's boot, the epoch, the salt, the sequence, the boot time and the lease
 * expiry. Each other one has a group id, member id, term, index, intact index and epoch. The node
 * runs without the file if that is unusable.
 *
 * <p>The seventh i64 is a checksum. A block that a killed process has torn, or that two processes
 * have written at once, therefore counts as missing. Release 0.6.0 wrote each block in one system
 * call, and left 0 there.
 */
final class CommitPositionFile implements AutoCloseable {
  static final Path DEFAULT_DIRECTORY = Path.of("/dev/shm");

  private static final Logger LOGGER = LoggerFactory.getLogger(CommitPositionFile.class);
  private static final int BLOCK_BYTES = 8 * Long.BYTES;
  private static final int VALUE_COUNT = 6;
  private static final ValueLayout.OfLong LONG =
      ValueLayout.JAVA_LONG.withOrder(ByteOrder.BIG_ENDIAN);

  private static final long MAX_BOOT_TIME_CHANGE_MILLIS = 1000;

  private final Path path;
  private final long bootHash;

  /**
   * The wall clock minus the boot clock, at the start of the process. Only a step of the wall clock
   * changes it, such as the one after a resumed memory snapshot, which has restored this file too.
   */
  private final long bootTimeMillis;

  private final CommitPositions positions;
  private @Nullable FileChannel channel;
  private @Nullable CommitPositionFile addressFile;

  /** Covers only blocks that have been written, whose pages a full tmpfs cannot refuse. */
  private MemorySegment mapping = MemorySegment.NULL;

  /**
   * Opens or creates the file of {@code dataDirectory} in {@code memoryDirectory}.
   *
   * @param bootId that of {@link #findBootId}; no sync position counts if it is empty or has
   *     changed
   */
  CommitPositionFile(Path memoryDirectory, Path dataDirectory, String bootId) {
    this(
        memoryDirectory,
        getDirectoryKey(dataDirectory),
        bootId,
        System.currentTimeMillis() - NANOSECONDS.toMillis(Linux.readBootTimeNanos()));
  }

  CommitPositionFile(Path memoryDirectory, String key, String bootId, long bootTimeMillis) {
    this.bootTimeMillis = bootTimeMillis;
    bootHash = UUID.nameUUIDFromBytes(bootId.getBytes(UTF_8)).getMostSignificantBits();
    path = getPath(memoryDirectory, key);
    ByteBuffer bytes = ByteBuffer.allocate(0);
    try {
      bytes = readFile();
      LOGGER.info("The commit positions, which reveal a restored disk, are in {}", path);
    } catch (IOException | UnsupportedOperationException e) {
      disable(e);
    }
    positions =
        new CommitPositions(
            bootId.isEmpty() ? null : decodeHeader(bytes),
            decodeSlots(bytes),
            this::writeHeader,
            this::writeSlot);
  }

  /**
   * Returns the id of the machine's boot, or an empty string unless {@code memoryDirectory} is in
   * tmpfs. Any other file system can be restored together with the data directory.
   */
  static String findBootId(Path memoryDirectory) {
    if (Linux.isTmpfs(memoryDirectory)) {
      return MachineId.read();
    }
    LOGGER.warn("Each restart counts as a reboot, because {} is not in tmpfs", memoryDirectory);
    return "";
  }

  /** Keeps the commit positions in a second file, which any path of the data directory finds. */
  void addAddressFile(String address) {
    String key = getAddressKey(address);
    addressFile = new CommitPositionFile(requireNonNull(path.getParent()), key, "", 0);
    positions.setAddressPositions(addressFile.positions);
  }

  /** Deletes the files of {@code dataDirectory} and of {@code address}. */
  static void deleteFiles(Path memoryDirectory, Path dataDirectory, String address)
      throws IOException {
    Files.deleteIfExists(getPath(memoryDirectory, getDirectoryKey(dataDirectory)));
    Files.deleteIfExists(getPath(memoryDirectory, getAddressKey(address)));
  }

  private static Path getPath(Path memoryDirectory, String key) {
    return memoryDirectory.resolve(
        "coppice-commits-2-" + UUID.nameUUIDFromBytes(key.getBytes(UTF_8)));
  }

  private static String getDirectoryKey(Path dataDirectory) {
    return dataDirectory.toAbsolutePath().normalize().toString();
  }

  private static String getAddressKey(String address) {
    return System.getProperty("user.name") + "@" + address;
  }

  CommitPositions getPositions() {
    return positions;
  }

  @Override
  public void close() {
    closeChannel();
    if (addressFile != null) {
      addressFile.close();
    }
  }

  private void closeChannel() {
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

  private ByteBuffer readFile() throws IOException {
    channel =
        FileChannel.open(
            path,
            Set.of(CREATE, READ, WRITE, NOFOLLOW_LINKS),
            PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
    // Every user may create files in the directory.
    if (!FoundingPermissionFile.isOwnFile(path)) {
      throw new IOException("the file belongs to another user");
    }
    return ByteBuffer.wrap(Channels.newInputStream(channel).readAllBytes());
  }

  private @Nullable Header decodeHeader(ByteBuffer bytes) {
    if (bytes.limit() < BLOCK_BYTES
        || !isBlockIntact(bytes, 0)
        || bytes.position(0).getLong() != bootHash) {
      return null;
    }
    long epoch = bytes.getLong();
    var position = new SyncPosition(bytes.getLong(), bytes.getLong());
    return Math.abs(bootTimeMillis - bytes.getLong()) <= MAX_BOOT_TIME_CHANGE_MILLIS
        ? new Header(epoch, position, bytes.getLong())
        : null;
  }

  private static List<Slot> decodeSlots(ByteBuffer bytes) {
    var slots = new ArrayList<Slot>();
    for (int offset = BLOCK_BYTES; offset + BLOCK_BYTES <= bytes.limit(); offset += BLOCK_BYTES) {
      // No member has the id 0, which the unused blocks have.
      if (!isBlockIntact(bytes, offset) || bytes.getLong(offset + Long.BYTES) == 0) {
        continue;
      }
      bytes.position(offset);
      slots.add(
          new Slot(
              offset / BLOCK_BYTES - 1,
              bytes.getLong(),
              bytes.getLong(),
              new LogPosition(bytes.getLong(), bytes.getLong()),
              bytes.getLong(),
              bytes.getLong()));
    }
    return slots;
  }

  private static boolean isBlockIntact(ByteBuffer bytes, int offset) {
    long[] values = new long[VALUE_COUNT];
    long checksum = bytes.position(offset).asLongBuffer().get(values).get();
    return checksum == 0 || checksum == computeChecksum(values);
  }

  private static long computeChecksum(long[] values) {
    long checksum = 0;
    for (long value : values) {
      checksum = HashCommon.murmurHash3(checksum + value);
    }
    return checksum | 1;
  }

  private void writeHeader(Header header) {
    writeBlock(
        0,
        bootHash,
        header.epoch(),
        header.position().salt(),
        header.position().sequence(),
        bootTimeMillis,
        header.leaseExpiryNanos());
  }

  private void writeSlot(Slot slot) {
    writeBlock(
        slot.index() + 1,
        slot.groupId(),
        slot.memberId(),
        slot.position().term(),
        slot.position().index(),
        slot.intactIndex(),
        slot.epoch());
  }

  private void writeBlock(int blockIndex, long... values) {
    if (channel == null) {
      return;
    }
    long offset = (long) blockIndex * BLOCK_BYTES;
    if (offset >= mapping.byteSize()) {
      try {
        growMapping(channel, offset + BLOCK_BYTES);
      } catch (IOException e) {
        disable(e);
        deleteFile();
        return;
      }
    }
    // The checksum goes first, because a block of release 0.6.0 is valid with any values.
    mapping.set(LONG, offset + VALUE_COUNT * Long.BYTES, computeChecksum(values));
    VarHandle.storeStoreFence();
    for (int index = 0; index < VALUE_COUNT; index++) {
      mapping.set(LONG, offset + (long) index * Long.BYTES, values[index]);
    }
  }

  /** Only garbage collection releases a mapping, so each has twice the size of the previous one. */
  private void growMapping(FileChannel file, long minBytes) throws IOException {
    long fileBytes = file.size();
    long byteCount = Math.max(fileBytes, Math.max(minBytes, 2 * mapping.byteSize()));
    ByteBuffer zeros = ByteBuffer.allocate(Math.toIntExact(byteCount - fileBytes));
    while (zeros.hasRemaining()) {
      file.write(zeros, fileBytes + zeros.position());
    }
    mapping = file.map(FileChannel.MapMode.READ_WRITE, 0, byteCount, Arena.ofAuto());
  }

  /** A sync position that no longer advances would vouch for a restored disk. */
  private void deleteFile() {
    try {
      Files.deleteIfExists(path);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot write or delete " + path, e);
    }
  }

  private void disable(Exception cause) {
    LOGGER.warn(
        "A restored disk may go undetected, and a restart may wait for other nodes, because {} is"
            + " unusable: {}",
        path,
        cause.toString());
    closeChannel();
  }
}
