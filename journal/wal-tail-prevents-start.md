# A node with a small heap could not replay its own WAL

Found by a model tester of 0.5.0. A node with a heap of 96 MiB was killed while its WAL had 100 MiB, and ran out of heap at each start.

**Cause.** A start holds each replica's entries since its last checkpoint on the heap. Checkpoints fell due at 96 MiB of WAL, whatever the heap,
and were checked only every 500 ms.

**Fix.** They fall due at 3/16 of the heap, at most 96 MiB, and no earlier than the end of a file of 32 MiB. Files keep their size, because the
full-disk reserve follows it. The check also runs after every 8 MiB of growth.

**Tests.** `NodeTuningTest`, `WalLengthTest`.

**Cost.** More checkpoints with a heap under 512 MiB.

**Remaining.** Replay is not streamed. A WAL that was written with a larger heap, or by 0.5.0 with a heap under about 128 MiB, can need that
larger `-Xmx` for one start. The WAL may also reach four times the size of its checkpoints, which the write limits bound.
