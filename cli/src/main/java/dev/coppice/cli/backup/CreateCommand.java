package dev.coppice.cli.backup;

import static dev.coppice.formats.Counts.formatCount;

import dev.coppice.backup.BackupCreator;
import dev.coppice.backup.format.Repository;
import dev.coppice.backup.store.ObjectStore;
import dev.coppice.cli.common.ConnectionOptions;
import dev.coppice.cli.common.ProgressBars;
import dev.coppice.client.CoppiceClient;
import java.security.SecureRandom;
import me.tongfei.progressbar.ProgressBar;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "create",
    description = {
      "Back up all collections, with their points, fields and aliases.",
      "The backup has every write that was acknowledged before it began. The nodes upload only what"
          + " has changed since this cluster's last backup in TARGET."
    },
    footer = "  coppice backup create s3://backups/tiles --seeds db1:7400")
final class CreateCommand implements Runnable {
  @Mixin private final TargetOptions target = new TargetOptions();

  @Option(
      names = "--full",
      description = "Upload all points, so that the backup shares no object with an earlier one.")
  private boolean isFull;

  @Mixin private final ConnectionOptions connection = new ConnectionOptions();

  @Override
  public void run() {
    long startNanos = System.nanoTime();
    BackupReport report;
    try (ObjectStore store = target.openStore();
        CoppiceClient client = connection.connect();
        ProgressBar progress = ProgressBars.start("Uploading ID shards", -1)) {
      var creator =
          new BackupCreator(
              new Repository(store),
              target.getTarget(),
              client.getClusterId(),
              client::callBackupSender,
              new SecureRandom());
      report =
          BackupReport.create(
              creator.createBackup(
                  isFull,
                  System.currentTimeMillis(),
                  (doneCount, shardCount) -> progress.maxHint(shardCount).stepTo(doneCount)));
    }
    target.printResult(
        report,
        "Created backup %s of %s in %.1f s, and uploaded %s."
            .formatted(
                report.id(),
                report.describeContent(),
                (System.nanoTime() - startNanos) / 1e9,
                formatCount(report.uploadedBytes(), "byte")));
  }
}
