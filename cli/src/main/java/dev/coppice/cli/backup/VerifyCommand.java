package dev.coppice.cli.backup;

import dev.coppice.backup.BackupReader;
import dev.coppice.backup.format.CollectionBackup;
import dev.coppice.backup.format.Manifest;
import dev.coppice.backup.format.Repository;
import dev.coppice.backup.store.ObjectStore;
import dev.coppice.cli.common.ProgressBars;
import me.tongfei.progressbar.ProgressBar;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
    name = "verify",
    description = {
      "Read all of a backup, and fail if it is damaged. It needs no cluster.",
      "Without --backup, it reads the newest complete backup of each cluster."
    },
    footer = "  coppice backup verify /mnt/backups")
final class VerifyCommand implements Runnable {
  @Mixin private final TargetOptions target = new TargetOptions();
  @Mixin private final BackupSelection selection = new BackupSelection();

  @Override
  public void run() {
    try (ObjectStore store = target.openStore()) {
      var repository = new Repository(store);
      for (Manifest manifest : selection.readManifests(repository)) {
        try (ProgressBar progress = ProgressBars.start("Verifying", manifest.getPointCount())) {
          for (CollectionBackup collection : manifest.collections()) {
            new BackupReader(repository, collection).verifyPoints(progress::stepBy);
          }
        }
        var report = BackupReport.create(manifest);
        target.printResult(
            report,
            "Backup %s is intact, with %s.".formatted(report.id(), report.describeContent()));
      }
    }
  }
}
