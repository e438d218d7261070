package dev.coppice.cli.backup;

import dev.coppice.backup.BackupInfo;
import dev.coppice.backup.format.Repository;
import dev.coppice.backup.store.ObjectStore;
import dev.coppice.formats.Table;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
    name = "list",
    description = "List the backups in TARGET, the oldest first. It needs no cluster.",
    footer = "  coppice backup list /mnt/backups")
final class ListCommand implements Runnable {
  @Mixin private final TargetOptions target = new TargetOptions();

  @Override
  public void run() {
    List<BackupReport> reports;
    try (ObjectStore store = target.openStore()) {
      var repository = new Repository(store);
      reports =
          BackupInfo.readAll(repository, repository.listBackups()).stream()
              .map(BackupReport::create)
              .toList();
    }
    var table =
        new Table(
            "Id", "State", "Started", "Cluster", ">Collections", ">Points", ">Uploaded bytes");
    for (BackupReport report : reports) {
      table.addRow(
          report.id(),
          report.state(),
          report.startedAt(),
          report.clusterId(),
          report.collections().size(),
          report.pointCount(),
          report.uploadedBytes());
    }
    target.printResult(
        reports,
        reports.isEmpty()
            ? target.getTarget() + " has no backups."
            : table.toString().stripTrailing());
  }
}
