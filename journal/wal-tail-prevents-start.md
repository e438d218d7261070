# A node with a small heap could not replay its own WAL

Found by a model tester of 0.5.0. A node with a heap of 96 MiB was killed while its WAL had 100 MiB, and ran out of heap at each start.

**Cause.** A start holds each replica's entries since its last checkpoint on the heap. Checkpoints fell due at 96 MiB of WAL, whatever the heap,
and were checked only every 500 ms.

**Fix.** They fall due at 3/16 of the heap, at most 96 MiB, and no earlier than the end of a file of 32 MiB. Files keep their size, because the
full-disk reserve follows it. The check also runs after every 8 MiB of growth.

**Tests.** `NodeTuningTest`, `WalLengthTest`.

**Cost.** More checkpoints with a heap under 512 MiB.

## A WAL that was written with a larger heap

That left a node unable to start with a much smaller heap: 80 MiB of WAL ended one with 80 MiB of heap.

**Options.** Raft could apply entries whose commands are loaded on demand, but a checkpoint or an append could then pass a placeholder on. A temporary file would fail on a full disk.

**Fix.** Replayed commands beyond the write memory are copied outside the heap (`SpilledCommands`). Before their replica starts, the committed ones are applied to its state machine one at a time, with flushes
in between (`SpilledLogReplay`). Raft receives the state that a checkpoint at that index would have had, and never a placeholder.

**Cost.** Such a start takes native memory of up to the size of the WAL until its replicas have started. They keep no applied entries for lagging members.

**Remaining.** The latest checkpoints must fit the heap, with their buffered rows and sessions. So must the entries after an import's attachment.

**Tests.** `test_node_replays_its_wal_with_a_smaller_heap`, `NodeMemoryUseTest.nodesWithLessMemoryReplayAllThatTheyHaveWritten`.
