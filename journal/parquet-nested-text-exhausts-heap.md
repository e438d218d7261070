# Large text inside Parquet lists, maps or structs exhausted the heap of `import`

**Found by** a tester (a model), as the remainder of [the bug for top-level text](parquet-payloads-exhaust-heap.md). 3,000 lists with one string of 60 kB failed with a heap of 128 MiB.

**Cause.** The row reader counts 16 bytes per string, and its builder has no option for the batch size.

**Options.** Column readers have that option, but nested values would have to be assembled from their levels, a second time beside the library's code.

**Fix.** The import creates the row reader without the builder. A batch has about 4 MiB of text by the footer's sizes, and at most 1,024 rows. That covers top-level text too, so its separate readers are gone.

**Cost.** A million rows with three short strings took 3.9, 4.0 and 3.9 s to read, and 3.8, 3.7 and 3.3 s before, in alternating runs on three cores.

**Test.** `test_large_nested_text_passes_through_a_small_heap`.
