# One export as root blocked the exports of the directory's owner

**Found** by a model tester of the fix for [overlapping exports](overlapping-exports-corrupt-backup.md).

**Cause.** The lock file, which stays, had its creator's owner and mode.

**Fix.** It gets those of its directory, as far as its creator may set them. Replacing its mode, the first attempt, could clear the mask of
an inherited ACL, as a further model tester found, so permissions are only added. That still missed users whom an ACL of the directory admits. If
others than its owner may write the directory, everyone may now write the lock; a reader could already hold it.

**Tests.** `PointWriterTest.lockFileIsWritableForThoseWhoMayWriteTheDirectory` and `lockFileKeepsThePermissionsOfANewFile`.

**Cost.** None.
