# `import` refused a Parquet column chunk of over 2 GiB

**Found by** a tester (a model). PyArrow writes 720,000 vectors of dimension 768 as one row group by default, and `import` failed with "Column chunk too large".

**Cause.** Hardwood addresses a chunk without an offset index with an `int`. With an index it reads page by page, but PyArrow writes none by default.

**Options.** Hardwood 1.1.0.Final has the same limit. Dividing the row group is impossible, because the pages of different columns end at different rows.

**Fix.** The import already walks all page headers to detect damage. From those it builds the missing index in memory, and gives it to the reader.
Such a default file with a chunk of 2.2 GB was read in 11.6 s with a heap of 512 MiB, and the checksum of its vectors equalled NumPy's.

**Cost.** `ParquetRows` uses internal classes of Hardwood, so an upgrade of that library can need changes there.

**Test.** `test_parquet_column_of_over_2_gibibytes_is_read`.
