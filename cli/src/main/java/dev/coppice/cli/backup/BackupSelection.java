package dev.coppice.cli.backup;

import dev.coppice.backup.BackupInfo;
import dev.coppice.backup.format.BackupIds;
import dev.coppice.backup.format.Manifest;
import dev.coppice.backup.format.Repository;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Selects the backup to read. Use it as a picocli mixin. */
final class BackupSelection {
  @Option(
      names = "--backup",
      paramLabel = "ID",
      description = "An id from 'coppice backup list' (default: the newest complete backup).")
  private @Nullable String backupId;

  Manifest readManifest(Repository repository) {
    return BackupInfo.selectManifest(
        repository, backupId == null ? BackupIds.NONE : BackupIds.parseId(backupId));
  }
}
