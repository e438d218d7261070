# Parquet files with large payloads exhausted the heap of `import` and `export`

**Found** by a tester (a model). 10,000 payloads of 60 kB did not fit into 1 GiB.

**Cause.** Hardwood's row reader sizes its batches without regard to the length of strings, and has no option for that. Its writer buffers row groups of 128 MiB, in several times as much heap.

**Fix.** Top-level text columns go through column readers, whose batches have about 4 MiB by the footer's sizes. The writer's row groups have 32 MiB. 3,000 payloads of 60 kB are now read with 128 MiB, and failed with 256 before; 5,000 of 65 kB are written with 256 MiB, and failed with 512. [A later fix](parquet-nested-text-exhausts-heap.md) covers text inside lists, maps and structs, and replaces these readers.

**Cost.** A million rows with three short strings took 4.9, 4.9 and 5.2 s to read, and 5.2, 5.3 and 5.6 s before. A fixed batch of 64 rows took 6.5 to 7.5 s.

**Test.** `test_large_payloads_pass_through_a_small_heap`.

**On 32 cores** that test still ran out of heap, although it had passed on 20. The reader had one decoding thread per core; it now has four. The effect on the speed of wide files was not measured.
