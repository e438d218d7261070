package dev.coppice.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.backup.store.ObjectStore;
import java.util.Arrays;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Consumer;

/** A target of backups, before each of whose operations a test can act or throw. */
final class InMemoryObjectStore implements ObjectStore {
  final NavigableMap<String, byte[]> objects;

  /** Receives the key or prefix of each operation. */
  volatile Consumer<String> beforeOperation = _ -> {};

  /** Receives the key of each read. */
  volatile Consumer<String> beforeRead = _ -> {};

  InMemoryObjectStore() {
    this(new ConcurrentSkipListMap<>());
  }

  private InMemoryObjectStore(NavigableMap<String, byte[]> objects) {
    this.objects = objects;
  }

  /** Returns another process's access to the same objects. */
  InMemoryObjectStore createView() {
    return new InMemoryObjectStore(objects);
  }

  long getByteCount() {
    return objects.values().stream().mapToLong(bytes -> bytes.length).sum();
  }

  @Override
  public void putObject(String key, byte[] bytes, int byteCount) {
    beforeOperation.accept(key);
    assertThat(objects.put(key, Arrays.copyOf(bytes, byteCount))).as("old " + key).isNull();
  }

  @Override
  public byte[] readObject(String key, int offset, int maxByteCount) {
    beforeOperation.accept(key);
    beforeRead.accept(key);
    byte[] bytes = objects.get(key);
    if (bytes == null) {
      return null;
    }
    int end = (int) Math.min(bytes.length, (long) offset + maxByteCount);
    return Arrays.copyOfRange(bytes, Math.min(offset, end), end);
  }

  @Override
  public Map<String, Long> listObjects(String prefix) {
    beforeOperation.accept(prefix);
    var sizesByKey = new TreeMap<String, Long>();
    objects
        .subMap(prefix, prefix + Character.MAX_VALUE)
        .forEach((key, bytes) -> sizesByKey.put(key, (long) bytes.length));
    return sizesByKey;
  }

  @Override
  public void deleteObject(String key) {
    beforeOperation.accept(key);
    objects.remove(key);
  }
}
