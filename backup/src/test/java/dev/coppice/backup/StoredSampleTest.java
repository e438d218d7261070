package dev.coppice.backup;

import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.coppice.backup.format.BackupIds;
import dev.coppice.backup.format.CollectionBackup;
import dev.coppice.backup.format.Repository;
import dev.coppice.backup.store.ObjectStore;
import dev.coppice.backup.store.Targets;
import dev.coppice.payload.Field;
import dev.coppice.payload.FieldType;
import dev.coppice.payload.Fields;
import dev.coppice.protocol.cluster.CollectionSpec;
import dev.coppice.protocol.cluster.CollectionSpec.Metric;
import dev.coppice.protocol.message.ShardBackup;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Reads the target that each version of the format has written. Never change a sample. */
final class StoredSampleTest {
  private static final Path SAMPLE = Path.of("src/test/samples/version-1");

  @Test
  void bothBackupsOfVersion1AreReadable() {
    try (ObjectStore store = Targets.openStore(SAMPLE.toString())) {
      var repository = new Repository(store);
      List<BackupInfo> backups = BackupInfo.readAll(repository, repository.listBackups());
      assertThat(backups).hasSize(2);
      assertThat(repository.readStart(backups.getLast().id()).baseId())
          .isEqualTo(backups.getFirst().id());

      assertThat(readPoints(repository, backups.getFirst().manifest().collections().getFirst()))
          .containsExactly(
              "1 1.0 0.5 {}",
              "2 2.0 0.5 {}",
              "3 3.0 0.5 {}",
              "4 4.0 0.5 {}",
              "5 5.0 0.5 {}",
              "-1 1.0 0.5 {}");
      List<CollectionBackup> collections = backups.getLast().manifest().collections();
      assertThat(readPoints(repository, collections.getFirst()))
          .containsExactly(
              "1 1.0 0.5 {}",
              "2 -2.0 8.0 {\"a\":\"b\"}",
              "3 3.0 0.5 {}",
              "5 5.0 0.5 {}",
              "-1 1.0 0.5 {}");

      CollectionBackup tiles = collections.getLast();
      var tenant = new Field("tenant", FieldType.INTEGER);
      assertThat(tiles.name()).isEqualTo("tiles");
      assertThat(tiles.spec()).isEqualTo(new CollectionSpec(1, 2, Metric.COSINE, 2, tenant));
      assertThat(tiles.fields()).isEqualTo(Fields.of(tenant));
      assertThat(tiles.aliases()).containsExactly("current");
      assertThat(readPoints(repository, tiles)).containsExactly("7 0.0 1.0 {\"tenant\":3}");
    }
  }

  @Test
  void laterVersionIsRefused(@TempDir Path directory) {
    try (ObjectStore sample = Targets.openStore(SAMPLE.toString());
        ObjectStore store = Targets.openStore(directory.toString())) {
      for (String key : sample.listObjects("backups/").keySet()) {
        byte[] bytes = sample.readObject(key, 0, Integer.MAX_VALUE);
        ByteBuffer header = ByteBuffer.wrap(bytes).order(LITTLE_ENDIAN).putInt(8, 2);
        var checksum = new CRC32C();
        checksum.update(bytes, 8, bytes.length - 8);
        header.putInt(4, (int) checksum.getValue());
        store.putObject(key, bytes, bytes.length);
      }
      assertThatThrownBy(() -> BackupInfo.selectManifest(new Repository(store), BackupIds.NONE))
          .hasMessageContaining("has version=2; this release reads version=1");
    }
  }

  @Test
  void readerSkipsStoredPointsAcrossShards() {
    try (ObjectStore store = Targets.openStore(SAMPLE.toString())) {
      var repository = new Repository(store);
      CollectionBackup collection =
          BackupInfo.selectManifest(repository, BackupIds.NONE).collections().getFirst();
      List<ShardBackup> shards = Collections.nCopies(2, collection.shards().getFirst());
      List<Long> allIds = List.of(1L, 2L, 3L, 5L, -1L, 1L, 2L, 3L, 5L, -1L);
      for (int skippedCount = 0; skippedCount <= allIds.size(); skippedCount++) {
        var ids = new ArrayList<Long>();
        new BackupReader(repository, collection)
            .readPoints(
                shards, skippedCount, points -> Arrays.stream(points.ids()).forEach(ids::add));
        assertThat(ids).isEqualTo(allIds.subList(skippedCount, allIds.size()));
      }
    }
  }

  private static List<String> readPoints(Repository repository, CollectionBackup collection) {
    var reader = new BackupReader(repository, collection);
    reader.verifyPoints(_ -> {});
    var texts = new ArrayList<String>();
    reader.readPoints(
        collection.shards(),
        0,
        points -> {
          for (int row = 0; row < points.ids().length; row++) {
            texts.add(
                "%d %s %s %s"
                    .formatted(
                        points.ids()[row],
                        points.vectors()[2 * row],
                        points.vectors()[2 * row + 1],
                        points.getPayloadJson(row)));
          }
        });
    return texts;
  }
}
