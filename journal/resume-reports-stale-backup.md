# `export --resume` reported success for a stale or unrestorable backup

**Found** by a model tester of 0.5.0. A nightly `export backup --resume` wrote nothing after the first night, and exited with 0. So it
did with a missing or truncated part.

**Cause.** A resumed export trusted its manifest, even a complete one.

**Fix.** A finished export is refused with exit code 2, and never changed: repairing it would report its old parts as a new backup.
An unfinished one has its parts verified, and the damaged ones written again. The summary names the kept parts and their start time.

**Test.** `PartWriterTest.resumeRefusesAFinishedExport` and `resumeRewritesADamagedPart`.

**Cost.** Resuming reads the finished parts once.
