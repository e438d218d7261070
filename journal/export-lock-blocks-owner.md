# One export as root blocked the exports of the directory's owner

**Found** by a model tester of the fix for [overlapping exports](overlapping-exports-corrupt-backup.md).

**Cause.** The lock file, which stays, had its creator's owner and mode.

**Fix.** It gets those of its directory, as far as its creator may set them.

**Test.** `PointWriterTest.lockFileIsWritableForThoseWhoMayWriteTheDirectory`.

**Cost.** None.
