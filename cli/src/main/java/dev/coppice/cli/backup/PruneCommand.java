package dev.coppice.cli.backup;

import static dev.coppice.formats.Counts.formatCount;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.mapping;

import dev.coppice.backup.BackupInfo;
import dev.coppice.backup.BackupPruner;
import dev.coppice.backup.format.BackupIds;
import dev.coppice.backup.format.Repository;
import dev.coppice.backup.store.ObjectStore;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "prune",
    description = {
      "Delete backups, and the objects that no other backup needs. It needs no cluster.",
      "It deletes nothing if a backup that would remain lacks an object.",
      "In a bucket with versioning, it also deletes the old versions of deleted objects, or fails."
    },
    footer = {
      "  coppice backup prune /mnt/backups --keep 7",
      "  coppice backup prune /mnt/backups --backup 000012-9f3a1c2e"
    })
final class PruneCommand implements Runnable {
  private record Report(List<String> deletedIds, long deletedBytes, List<String> keptIds) {}

  @Mixin private final TargetOptions target = new TargetOptions();

  @Option(
      names = "--keep",
      paramLabel = "COUNT",
      description =
          "Keep this many of the newest complete backups of each cluster, and the unfinished ones"
              + " that began after all of them.")
  private @Nullable Integer keepCount;

  @Option(
      names = "--backup",
      paramLabel = "ID",
      split = ",",
      description = "Delete these backups instead.")
  private List<String> backupIds = List.of();

  @Override
  public void run() {
    if ((keepCount == null) == backupIds.isEmpty()) {
      throw new IllegalArgumentException("pass either --keep or --backup");
    }
    try (ObjectStore store = target.openStore()) {
      var pruner = new BackupPruner(new Repository(store));
      BackupPruner.Result result =
          keepCount == null
              ? pruner.deleteBackups(
                  backupIds.stream().map(BackupIds::parseId).collect(Collectors.toSet()))
              : pruner.keepNewest(keepCount);
      target.printResult(
          new Report(
              result.deletedIds().stream().map(BackupIds::formatId).toList(),
              result.deletedBytes(),
              result.keptBackups().stream()
                  .map(backup -> BackupIds.formatId(backup.id()))
                  .toList()),
          "Deleted %s, and freed %s.%s"
              .formatted(
                  formatCount(result.deletedIds().size(), "backup"),
                  formatCount(result.deletedBytes(), "byte"),
                  describeClusters(result.keptBackups())));
    }
  }

  /** A restored cluster has a new id, so {@code --keep} never expires its predecessor's backups. */
  private static String describeClusters(List<BackupInfo> keptBackups) {
    Map<String, String> idsByClusterId =
        keptBackups.stream()
            .map(BackupReport::create)
            .collect(
                groupingBy(
                    BackupReport::clusterId,
                    LinkedHashMap::new,
                    mapping(BackupReport::id, joining(","))));
    return idsByClusterId.size() < 2
        ? ""
        : ("%nThe target keeps backups of several clusters: %s. Those of a cluster that a restore"
                + " has replaced never expire, and may have points that were deleted since; delete"
                + " them with --backup.")
            .formatted(
                idsByClusterId.entrySet().stream()
                    .map(entry -> "%s of cluster %s".formatted(entry.getValue(), entry.getKey()))
                    .collect(joining("; ")));
  }
}
