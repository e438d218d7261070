# Import and export

## Problem
An outside audit found nine kinds of file that `import` stored wrongly with exit code 0. An export of 3 billion points would
be one 790 GB file from one cursor, with no resumption.

## Text: refuse what two readings fit
Each fault was a guess with a default. The rules now are one per kind, shared by all formats (`Columns`):

- A field that could be an id (by its name, or because it is an integer) and is not named `id` needs `--id-column` or
  `--row-ids`. Accepting `_id` or `tile_id` was rejected: among arbitrary fields, `owner_id` looks the same.
- A first row of increasing integers needs `--header` or `--no-header`, if they are evenly spaced or the next row is not integers.
  Other numeric names, such as `0.5,1.5`, cannot be told from a point.
- Without names, a leading integer is the id only if the last column is not integers too. Always requiring the option is
  simpler, but would refuse the documented `id,floats` files for no gain.
- Comments are removed by line before the CSV parser runs. Its own comment marker would also skip a row that starts with `#N/A`.

Rewriting four samples in 140 ways found one more: `1.200` in a file of integers with semicolons, now refused. Reordered
columns give reordered components, unless [their names have numbers](csv-rows-misread.md).

## HDF5: jhdf 0.13.0, the newest available
From its source: array indexes are mapped to positions by the current shape instead of the maximum shape, and without moving the
unlimited axis first; the extensible array miscounts after an unwritten chunk; missing chunks read as zeros; Fletcher32 and
filter masks are ignored; LZF guesses from the length whether a chunk is compressed. Its later source fixes only the masks and
Fletcher32. Options: refuse every chunked file (most real ones are chunked), bind the C library (native code per platform), or
keep jhdf's parsers and assemble the chunks here. The last is `Hdf5Chunks`. Unwritten chunks are refused instead of filled,
since a fill value is not a point.

Against h5py on 1,400 random files (HDF5 1.14.6 and 2.2.0; types, chunks, `maxshape`, filters, `libver`, gaps): 1,142 equal,
258 refused, none different. Of the refused, 141 have layout version 5, which jhdf cannot parse; 68 have unwritten rows;
49 are valid, with an array index that has unused capacity.

## Parquet
Hardwood (0.7 MB) with Snappy (2.4 MB) and Zstandard (6.5 MB), the defaults of PyArrow and Polars. parquet-java was not tried,
because its reader needs Hadoop classes. Of 300 random PyArrow files, 244 were equal and 56 refused, all for Brotli.

## Parts
A part is an ID shard, the unit that a node can snapshot. A failed part is rewritten, so no set of delivered ids is needed.
Resuming needs `--resume`, since a reused directory would otherwise pass old parts off as a new backup.

Import interleaves the parts through one `BulkImporter`. One importer per part was rejected on paper: a shard takes one batch at
a time, each importer buffers up to 128 MiB, and their windows would not adapt together. The checkpoint is a row count,
written after draining the window, and bound to the cluster id and a checksum of the input. It is opt-in, because a backup
may be read-only. Validation still reads all input twice before the first write, also on resumption.

## Measured
One run on an 8-core VM, with one node and 20 million clustered points of dimension 64 (5.3 GB):

| Step | Result |
|---|---|
| Export to one file; to a directory with 8 threads and `-Xmx256m` | 36 s; 14 s |
| Export killed at 32 of 64 parts, then `--resume` | 9 s more; no temporary file |
| Import of that directory with `-Xmx1g`, killed at 54%, then run again | 172 s + 124 s, against 316 s for the uninterrupted `.fbin` |

Both the resumed export and an export of the restored cluster had each id once, with the generated bits.
