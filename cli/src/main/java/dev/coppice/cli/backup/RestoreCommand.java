package dev.coppice.cli.backup;

import static dev.coppice.formats.Counts.formatCount;

import dev.coppice.backup.BackupRestorer;
import dev.coppice.backup.format.CollectionBackup;
import dev.coppice.backup.format.Manifest;
import dev.coppice.backup.format.Repository;
import dev.coppice.backup.store.ObjectStore;
import dev.coppice.bench.workload.Ranges;
import dev.coppice.cli.common.ConnectionOptions;
import dev.coppice.cli.common.ProgressBars;
import dev.coppice.client.CoppiceClient;
import dev.coppice.client.ingest.ImportOptions;
import dev.coppice.protocol.cluster.BulkImport;
import dev.coppice.protocol.message.CatalogOperation;
import java.time.Duration;
import java.util.List;
import me.tongfei.progressbar.ProgressBar;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "restore",
    description = {
      "Restore the collections of a backup, with their fields and aliases, into a cluster of any"
          + " size.",
      "Each collection must be absent or empty, and gets all its points or none. After an"
          + " interruption, run the same command again."
    },
    footer = {
      "  coppice backup restore s3://backups/tiles --seeds db1:7400",
      "  coppice backup restore /mnt/backups --backup 000012-9f3a1c2e --collection tiles --as old"
    })
final class RestoreCommand implements Runnable {
  /** {@code presentCollections} already had exactly the backup's points. */
  private record Report(
      String id,
      String startedAt,
      List<String> collections,
      List<String> presentCollections,
      long pointCount,
      double seconds) {
    String formatText() {
      return "Restored %s in %s from backup %s of %s in %.1f s%s."
          .formatted(
              formatCount(pointCount, "point"),
              formatCount(collections.size(), "collection"),
              id,
              startedAt,
              seconds,
              presentCollections.isEmpty()
                  ? ""
                  : "; the points of %s were already stored"
                      .formatted(String.join(", ", presentCollections)));
    }
  }

  @Mixin private final TargetOptions target = new TargetOptions();
  @Mixin private final BackupSelection selection = new BackupSelection();

  @Option(
      names = "--collection",
      paramLabel = "NAME",
      description = "Restore only this collection of the backup, or the target of this alias.")
  private @Nullable String collectionName;

  @Option(
      names = "--as",
      paramLabel = "NAME",
      description = "Restore the selected collection under this name, and without its aliases.")
  private @Nullable String newName;

  @Option(
      names = "--resume-timeout",
      paramLabel = "SECONDS",
      description =
          "For how long after an interruption the cluster keeps the points that it has received of"
              + " a collection, and refuses writes to it (default: ${DEFAULT-VALUE}).")
  private long resumeTimeoutSeconds = ImportOptions.DEFAULT_RESUME_TIMEOUT.toSeconds();

  @Mixin private final ConnectionOptions connection = new ConnectionOptions();

  @Override
  public void run() {
    long startNanos = System.nanoTime();
    Ranges.checkRange(
        "--resume-timeout",
        (double) resumeTimeoutSeconds,
        BulkImport.MIN_TIMEOUT_MILLIS / 1000.0,
        BulkImport.MAX_TIMEOUT_MILLIS / 1000.0);
    try (ObjectStore store = target.openStore()) {
      var repository = new Repository(store);
      Manifest manifest = selection.readManifest(repository);
      var selected = new Manifest(manifest.start(), selectCollections(manifest));
      List<String> presentNames;
      try (CoppiceClient client = connection.connect();
          ProgressBar progress = ProgressBars.start("Restoring", selected.getPointCount())) {
        presentNames =
            new BackupRestorer(
                    client,
                    repository,
                    manifest.start().id(),
                    Duration.ofSeconds(resumeTimeoutSeconds),
                    progress::stepBy)
                .restoreCollections(selected.collections());
      }
      var backup = BackupReport.create(selected);
      var report =
          new Report(
              backup.id(),
              backup.startedAt(),
              backup.collections(),
              presentNames,
              backup.pointCount(),
              (System.nanoTime() - startNanos) / 1e9);
      target.printResult(report, report.formatText());
    }
  }

  private List<CollectionBackup> selectCollections(Manifest manifest) {
    if (collectionName == null) {
      if (newName != null) {
        throw new IllegalArgumentException("--as needs --collection");
      }
      return manifest.collections();
    }
    if (newName != null) {
      CatalogOperation.checkName(newName);
    }
    for (CollectionBackup collection : manifest.collections()) {
      if (collection.name().equals(collectionName)
          || collection.aliases().contains(collectionName)) {
        return List.of(newName == null ? collection : collection.withName(newName));
      }
    }
    throw new IllegalArgumentException(
        "the backup has no collection or alias with name=%s; its collections are %s"
            .formatted(collectionName, BackupReport.create(manifest).collections()));
  }
}
