# `backup verify` exhausted its heap after 20 incremental backups

**Found by** a tester (a model): 4 ID shards with 20 layers each, and `-Xmx128m`, ended in `OutOfMemoryError`.

**Cause.** A shard's cursor holds one chunk of 2 MiB per layer. `verify` opened 16 cursors and `restore` up to 8, whatever the heap.

**Options.** Limiting the number of layers would not help existing backups, and would upload more. Reading parts of chunks would lose the checksum of the whole object.

**Fix.** Every read of a shard first takes the sum of its layers' largest chunks from `CursorBudget`, a third of the heap. A larger shard runs alone. One above two thirds of the heap is refused, with a message that names `-Xmx`.
The same script passes.

**Cost.** With a small heap, fewer shards are read at once.

**Test.** `CursorBudgetTest`.
