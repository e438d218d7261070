package dev.coppice.backup.format;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import dev.coppice.backup.store.ObjectStore;
import dev.coppice.backup.store.ObjectStore.DeletedObject;
import dev.coppice.protocol.codec.MalformedDataException;
import dev.coppice.protocol.codec.RecordCodec;
import dev.coppice.protocol.message.StoredObject;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.ToLongFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The backups in one target. Every read is checked, and throws {@link DamagedBackupException} for
 * an object that it cannot trust, or {@link UnreadableObjectException} if the target fails it. Only
 * listings decide whether a start or a marker exists, because they work for unreadable objects too.
 * Thread-safe.
 */
public final class Repository {
  /**
   * The ids that have a {@link BackupStart}, a {@link Manifest} and a completion marker.
   *
   * @param orphanedMarkerIds those of {@code markedIds} whose backups are deleted
   */
  public record Listing(
      NavigableSet<Long> startedIds,
      NavigableSet<Long> manifestIds,
      NavigableSet<Long> markedIds,
      NavigableSet<Long> orphanedMarkerIds) {
    /** Returns the ids that have any of those objects. */
    public NavigableSet<Long> getAllIds() {
      var ids = new TreeSet<>(startedIds);
      ids.addAll(manifestIds);
      ids.addAll(markedIds);
      return ids;
    }

    /** Returns the ids of the backups that exist, damaged ones included. */
    public NavigableSet<Long> getExistingIds() {
      var ids = new TreeSet<>(startedIds);
      ids.addAll(markedIds);
      ids.removeAll(orphanedMarkerIds);
      return ids;
    }

    /** Returns the ids of the complete backups, the newest first. */
    public List<Long> getCompleteIds() {
      return startedIds.descendingSet().stream().filter(manifestIds::contains).toList();
    }
  }

  private static final int MAGIC = 0x4b425043; // "CPBK"
  private static final int VERSION = 1;
  private static final int HEADER_BYTES = 3 * Integer.BYTES;
  private static final int MAX_START_BYTES = 4096;
  private static final int MAX_MANIFEST_BYTES = 1 << 30;
  private static final String BACKUP_PREFIX = "backups/";
  private static final String DATA_PREFIX = "data/";
  private static final Pattern BACKUP_KEY =
      Pattern.compile(BACKUP_PREFIX + "(" + BackupIds.PATTERN + ")\\.(start|manifest|complete)");

  /** The suffix is that of a file whose write was interrupted. */
  private static final Pattern DATA_KEY =
      Pattern.compile(DATA_PREFIX + "(" + BackupIds.PATTERN + ")/[0-9a-f]{16}(\\.tmp)?");

  private static final RecordCodec<BackupStart> START_CODEC = RecordCodec.of(BackupStart.class);
  private static final RecordCodec<Manifest> MANIFEST_CODEC = RecordCodec.of(Manifest.class);
  private static final RecordCodec<ShardIndex> INDEX_CODEC = RecordCodec.of(ShardIndex.class);

  private final ObjectStore store;

  public Repository(ObjectStore store) {
    this.store = store;
  }

  /**
   * A prune of release 0.7.0 leaves the markers of its deleted backups. It also deletes their data,
   * unless a later backup builds on that, and so differs from the loss of a start and a manifest.
   */
  public Listing listBackups() {
    Listing listing = listRecords();
    long newestId = listing.getCompleteIds().stream().findFirst().orElse(BackupIds.NONE);
    listing.markedIds().stream()
        .filter(id -> !listing.startedIds().contains(id) && !listing.manifestIds().contains(id))
        .filter(id -> id < newestId || listData(id).isEmpty())
        .forEach(listing.orphanedMarkerIds()::add);
    return listing;
  }

  private Listing listRecords() {
    var listing = new Listing(new TreeSet<>(), new TreeSet<>(), new TreeSet<>(), new TreeSet<>());
    for (String key : store.listObjects(BACKUP_PREFIX).keySet()) {
      Matcher matcher = BACKUP_KEY.matcher(key);
      if (matcher.matches()) {
        Set<Long> ids =
            switch (matcher.group(2)) {
              case "start" -> listing.startedIds();
              case "manifest" -> listing.manifestIds();
              default -> listing.markedIds();
            };
        ids.add(BackupIds.parseId(matcher.group(1)));
      }
    }
    return listing;
  }

  public void writeStart(BackupStart start) {
    byte[] bytes = encodeRecord(START_CODEC, start);
    store.putObject(getStartKey(start.id()), bytes, bytes.length);
  }

  public boolean hasStart(long backupId) {
    return listRecords().startedIds().contains(backupId);
  }

  public @Nullable BackupStart readStart(long backupId) {
    return readRecord(
        START_CODEC, getStartKey(backupId), MAX_START_BYTES, backupId, BackupStart::id);
  }

  /** Ends the existence of a backup, whose other objects may then be deleted in any order. */
  public void deleteStart(long backupId) {
    store.deleteObject(getStartKey(backupId));
  }

  public void writeManifest(Manifest manifest) {
    byte[] bytes = encodeRecord(MANIFEST_CODEC, manifest);
    store.putObject(getManifestKey(manifest.start().id()), bytes, bytes.length);
  }

  public @Nullable Manifest readManifest(long backupId) {
    return readRecord(
        MANIFEST_CODEC,
        getManifestKey(backupId),
        MAX_MANIFEST_BYTES,
        backupId,
        manifest -> manifest.start().id());
  }

  public void deleteManifest(long backupId) {
    store.deleteObject(getManifestKey(backupId));
  }

  /** Records that the backup has a start and a manifest, so that the loss of either is damage. */
  public void writeMarker(BackupStart start) {
    byte[] bytes = encodeRecord(START_CODEC, start);
    store.putObject(getMarkerKey(start.id()), bytes, bytes.length);
  }

  public boolean hasMarker(long backupId) {
    return listRecords().markedIds().contains(backupId);
  }

  public void deleteMarker(long backupId) {
    store.deleteObject(getMarkerKey(backupId));
  }

  public StoredObject writeIndex(long backupId, long objectId, ShardIndex index) {
    byte[] bytes = encodeRecord(INDEX_CODEC, index);
    return writeData(backupId, objectId, bytes, bytes.length);
  }

  public ShardIndex readIndex(@Nullable StoredObject index) {
    return index == null
        ? ShardIndex.EMPTY
        : decodeRecord(INDEX_CODEC, getDataKey(index), readData(index));
  }

  /** Returns the size of each data object, by key. */
  public Map<String, Long> listData() {
    var sizesByKey = new TreeMap<>(store.listObjects(DATA_PREFIX));
    sizesByKey.keySet().removeIf(key -> !DATA_KEY.matcher(key).matches());
    return sizesByKey;
  }

  /** Returns the size of each data object that one backup has uploaded, by key. */
  public Map<String, Long> listData(long backupId) {
    return store.listObjects(getDataPrefix(backupId));
  }

  /** {@code key} is from {@link #listData}. */
  public void deleteData(String key) {
    store.deleteObject(key);
  }

  /** Returns the data objects of which a bucket has kept only old versions. */
  public List<DeletedObject> listDeletedData() {
    return listDeletedObjects(DATA_PREFIX, DATA_KEY);
  }

  /** Like {@link #listDeletedData}, for starts, manifests and markers. */
  public List<DeletedObject> listDeletedRecords() {
    return listDeletedObjects(BACKUP_PREFIX, BACKUP_KEY);
  }

  private List<DeletedObject> listDeletedObjects(String prefix, Pattern keyPattern) {
    return store.listDeletedObjects(prefix).stream()
        .filter(object -> keyPattern.matcher(object.key()).matches())
        .toList();
  }

  /** See {@link ObjectStore#tryEraseObject}. */
  public Optional<String> tryEraseObject(DeletedObject object) {
    return store.tryEraseObject(object);
  }

  public static String getDataKey(StoredObject object) {
    return getDataPrefix(object.backupId()) + HexFormat.of().toHexDigits(object.objectId());
  }

  /** Returns the backup that has written the object; {@code key} is from one of the listings. */
  public static long getBackupId(String key) {
    return BackupIds.parseId(key.split("[/.]", -1)[1]);
  }

  /** Returns whether {@code sizesByKey}, from {@link #listData}, has all bytes of the object. */
  public static boolean isListed(StoredObject object, Map<String, Long> sizesByKey) {
    return sizesByKey.getOrDefault(getDataKey(object), -1L) == object.byteCount();
  }

  StoredObject writeData(long backupId, long objectId, byte[] bytes, int byteCount) {
    var object =
        new StoredObject(backupId, objectId, byteCount, computeChecksum(bytes, 0, byteCount));
    store.putObject(getDataKey(object), bytes, byteCount);
    return object;
  }

  byte[] readData(StoredObject object) {
    String key = getDataKey(object);
    int byteCount = object.byteCount();
    byte[] bytes = readObject(key, byteCount + 1);
    if (bytes == null) {
      throw new DamagedBackupException("object %s is missing".formatted(key));
    }
    if (bytes.length != byteCount || computeChecksum(bytes, 0, byteCount) != object.checksum()) {
      throw createChecksumError(key);
    }
    return bytes;
  }

  private byte @Nullable [] readObject(String key, int maxByteCount) {
    try {
      return store.readObject(key, 0, maxByteCount);
    } catch (UncheckedIOException e) {
      throw new UnreadableObjectException(e);
    }
  }

  static int computeChecksum(byte[] bytes, int start, int end) {
    var checksum = new CRC32C();
    checksum.update(bytes, start, end - start);
    return (int) checksum.getValue();
  }

  private <T> @Nullable T readRecord(
      RecordCodec<T> codec, String key, int maxBytes, long backupId, ToLongFunction<T> getId) {
    byte[] bytes = readObject(key, maxBytes);
    T value = bytes == null ? null : decodeRecord(codec, key, bytes);
    if (value != null && getId.applyAsLong(value) != backupId) {
      throw new DamagedBackupException("object %s is a copy from another backup".formatted(key));
    }
    return value;
  }

  private static <T> byte[] encodeRecord(RecordCodec<T> codec, T value) {
    byte[] body = codec.encode(value);
    ByteBuffer buffer = ByteBuffer.allocate(HEADER_BYTES + body.length).order(LITTLE_ENDIAN);
    byte[] bytes = buffer.putInt(MAGIC).putInt(0).putInt(VERSION).put(body).array();
    buffer.putInt(Integer.BYTES, computeChecksum(bytes, 2 * Integer.BYTES, bytes.length));
    return bytes;
  }

  private static <T> T decodeRecord(RecordCodec<T> codec, String key, byte[] bytes) {
    ByteBuffer header = ByteBuffer.wrap(bytes).order(LITTLE_ENDIAN);
    if (bytes.length < HEADER_BYTES
        || header.getInt() != MAGIC
        || header.getInt() != computeChecksum(bytes, 2 * Integer.BYTES, bytes.length)) {
      throw createChecksumError(key);
    }
    int version = header.getInt();
    if (version != VERSION) {
      throw new DamagedBackupException(
          "object %s has version=%d; this release reads version=%d"
              .formatted(key, version, VERSION));
    }
    try {
      return codec.decode(Arrays.copyOfRange(bytes, HEADER_BYTES, bytes.length));
    } catch (MalformedDataException e) {
      throw new DamagedBackupException("object %s is malformed: %s".formatted(key, e.getMessage()));
    }
  }

  private static DamagedBackupException createChecksumError(String key) {
    return new DamagedBackupException(
        "object %s is damaged: its size or checksum is wrong".formatted(key));
  }

  public static String getStartKey(long backupId) {
    return BACKUP_PREFIX + BackupIds.formatId(backupId) + ".start";
  }

  public static String getManifestKey(long backupId) {
    return BACKUP_PREFIX + BackupIds.formatId(backupId) + ".manifest";
  }

  private static String getMarkerKey(long backupId) {
    return BACKUP_PREFIX + BackupIds.formatId(backupId) + ".complete";
  }

  private static String getDataPrefix(long backupId) {
    return DATA_PREFIX + BackupIds.formatId(backupId) + "/";
  }
}
