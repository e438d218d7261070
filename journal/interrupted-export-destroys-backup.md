# An interrupted `export NAME.npy` destroyed both backups

**Found** by a model tester of 0.5.0. After SIGTERM during the commit, the old vectors were beside the new ids, and nothing else.

**Cause.** The ids and the vectors were renamed one after the other, and the shutdown hook deleted the new vectors.

**Fix.** One rename is the commit. The ids first become `NAME.ids.npy.CHECKSUM.pending`, then the vectors are renamed, then the ids.
Each rename is synced before the next. `import` takes the ids file whose checksum the vectors' trailer names. With the checksum in
the name, a second interrupted export cannot replace pending ids, so no repair step is needed. On SIGTERM the renames finish.

**Test.** `PointWriterTest.exportSurvivesTwoCrashesAtAnyRename`.

**Cost.** One more directory sync. After SIGKILL or a power loss between the last two renames, NumPy and 0.5.0 need the pending file renamed.
