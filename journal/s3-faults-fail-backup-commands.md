# A short S3 outage, or renewed credentials, failed a backup or a restore

**Found** by a tester (a model). An outage of 10 s after the last upload discarded a whole backup. A command that outlasted its temporary credentials failed, although their file had been renewed. A read error in one old manifest failed `list`, `restore` and every `prune`.

**Cause.** Only the nodes' uploads were repeated; the command had the SDK's quick attempts. It read the credentials once. And only a wrong checksum counted as damage of one backup.

**Fix.** The command repeats a request for 30 s, unless the server has refused it. Each request reads the credentials' file. A manifest that cannot be read makes only its own backup unreadable, which is safe: a prune refuses to keep such a backup, and a restore fails if it is the newest.

**Cost.** A command with an unreachable endpoint fails after 30 s instead of at once.

**Test.** `S3StoreTest.requestOutlastsAnOutageAndUsesRenewedCredentials`, `BackupPruneTest.readErrorInAnOldManifestBlocksNoOtherBackup`.
