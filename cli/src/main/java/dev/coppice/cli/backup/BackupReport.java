package dev.coppice.cli.backup;

import static dev.coppice.formats.Counts.formatCount;

import dev.coppice.backup.BackupInfo;
import dev.coppice.backup.format.BackupIds;
import dev.coppice.backup.format.BackupStart;
import dev.coppice.backup.format.CollectionBackup;
import dev.coppice.backup.format.Manifest;
import dev.coppice.protocol.cluster.Ids;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;

/**
 * The description of a backup that the commands print.
 *
 * @param state complete, unfinished or unreadable
 * @param damage why it is unreadable
 */
record BackupReport(
    String id,
    String state,
    String clusterId,
    String startedAt,
    List<String> collections,
    long pointCount,
    long uploadedBytes,
    String damage) {
  static BackupReport create(Manifest manifest) {
    return create(new BackupInfo(manifest.start().id(), manifest.start(), manifest, null));
  }

  static BackupReport create(BackupInfo backup) {
    BackupStart start = backup.start();
    Manifest manifest = backup.manifest();
    Exception failure = backup.failure();
    String incompleteState = failure == null ? "unfinished" : "unreadable";
    return new BackupReport(
        BackupIds.formatId(backup.id()),
        manifest == null ? incompleteState : "complete",
        start == null ? "" : Ids.formatClusterId(start.clusterId()),
        start == null
            ? ""
            : Instant.ofEpochMilli(start.startMillis()).truncatedTo(ChronoUnit.SECONDS).toString(),
        manifest == null
            ? List.of()
            : manifest.collections().stream().map(CollectionBackup::name).toList(),
        manifest == null ? 0 : manifest.getPointCount(),
        manifest == null ? 0 : manifest.getUploadedBytes(),
        failure == null ? "" : String.valueOf(failure.getMessage()));
  }

  String describeContent() {
    return "%s in %s"
        .formatted(formatCount(pointCount, "point"), formatCount(collections.size(), "collection"));
  }
}
