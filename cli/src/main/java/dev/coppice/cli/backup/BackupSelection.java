package dev.coppice.cli.backup;

import dev.coppice.backup.BackupInfo;
import dev.coppice.backup.format.BackupIds;
import dev.coppice.backup.format.Manifest;
import dev.coppice.backup.format.Repository;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Selects the backup to read. Use it as a picocli mixin. */
final class BackupSelection {
  @Spec(Spec.Target.MIXEE)
  private CommandSpec spec;

  @Option(
      names = "--backup",
      paramLabel = "ID",
      description = "An id from 'coppice backup list' (default: the newest complete backup).")
  private @Nullable String backupId;

  Manifest readManifest(Repository repository) {
    if (backupId != null) {
      return BackupInfo.selectManifest(repository, BackupIds.parseId(backupId));
    }
    Manifest manifest = BackupInfo.selectManifest(repository, BackupIds.NONE);
    reportNewerBackups(repository, manifest);
    return manifest;
  }

  /** Without {@code --backup}, it returns the newest complete backup of each cluster. */
  List<Manifest> readManifests(Repository repository) {
    if (backupId != null) {
      return List.of(readManifest(repository));
    }
    List<Manifest> manifests = BackupInfo.selectNewestManifests(repository);
    reportNewerBackups(repository, manifests.getLast());
    return manifests;
  }

  private void reportNewerBackups(Repository repository, Manifest manifest) {
    // A backup of release 0.7.0 has no marker, so the loss of an object makes it look like these.
    for (long newerId :
        repository.listBackups().getAllIds().tailSet(manifest.start().id(), false)) {
      spec.commandLine()
          .getErr()
          .printf(
              "Backup %s is newer than %s, but is unfinished or partly deleted.%n",
              BackupIds.formatId(newerId), BackupIds.formatId(manifest.start().id()));
    }
  }
}
