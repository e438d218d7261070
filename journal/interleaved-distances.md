# Interleaved distances

The exact distance is a sum in dimension order, so each addition waits for the one before. The float32 estimate of one row likewise
leaves most of the processor idle. Several rows at a time keep each row's order, and so each answer.

Scan time relative to the build before all of these, on 400,000 rows, by the [usual method](cheap-queries.md#method):

| Change | `towns` | `drives` | `grains` | `arcs` |
|---|---|---|---|---|
| Four exact distances at a time | 0.98 | 1.00 | 0.99 | 0.99 |
| That, two float32 estimates at a time, and loading boxes ahead | 0.95 | 0.93 | 0.92 | 0.98 |

Both were [later replaced](row-checksums.md). The first was expected to gain more. At k = 20 and 64 dimensions it is within noise: the whole exact stage, with its copies and checksums, is about 9% of a scan.
Copying its rows through a `ByteBuffer` instead of a `MemorySegment` is within noise too: 1.00, 0.96, 1.04 and 0.95 of the build before it.
