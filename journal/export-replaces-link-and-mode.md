# `export FILE` replaced a symbolic link, and widened permissions

**Found** by a model tester of 0.5.0. The link became a local file, so the backup volume kept the old export. Mode 600 became 644.

**Cause.** A new file was renamed over the given name.

**Fix.** Links are resolved first, and the ids file goes beside the target. The temporary file is private until it gets the replaced
file's permissions, and its owner and group where that is permitted. A destination that is not a regular file is refused.

**Test.** `PointWriterTest.exportReplacesTheTargetOfALinkAndKeepsItsMode` and `exportRefusesALinkWithTwoIdFiles`.

**Cost.** None.
