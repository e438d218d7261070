# A returning node downloaded all its snapshots at once

Found by a model tester of 0.5.0, at dimension 1,024 with 16 ID shards. It is the bug of [snapshot-relay-heap.md](snapshot-relay-heap.md),
which has the cause, the fix, the tests and the cost.
