package dev.coppice.cli.backup;

import picocli.CommandLine.Command;

/** The {@code coppice backup} command, which only dispatches to its subcommands. */
@Command(
    name = "backup",
    description = {
      "Create, restore and prune incremental backups, which the nodes upload in parallel.",
      "TARGET is a directory that the command and all nodes share, or s3://BUCKET/PREFIX. For S3,"
          + " each of those processes needs the variable AWS_ENDPOINT_URL, and AWS_ACCESS_KEY_ID"
          + " and AWS_SECRET_ACCESS_KEY or else AWS_SHARED_CREDENTIALS_FILE."
    },
    footer = {
      "  coppice backup create /mnt/backups",
      "  coppice backup restore s3://backups/tiles"
    },
    subcommands = {
      CreateCommand.class,
      ListCommand.class,
      VerifyCommand.class,
      RestoreCommand.class,
      PruneCommand.class
    })
public final class BackupCommand {}
