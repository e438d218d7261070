# Loading chunks before hashing them

## Problem

The scan hashes each block and vector that it reads. The hash of one chunk has so many instructions that the processor did not reach
the next chunk's loads while it waited, so the cache misses of scattered chunks were served one after another. Java has no prefetch instruction.

## Options

Scan time relative to 0.6.0, on 400,000 rows, by the [usual method](cheap-queries.md#method).

| Option | `towns` | `drives` | `grains` | `blobs` |
|---|---|---|---|---|
| A short loop reads one byte of each line of 48 chunks, and then they are hashed | 0.94 | 0.93 | 1.02 | 0.96 |
| **That, and two chunks at a time share the loop and the salts** | 0.89 | 0.87 | 0.98 | 0.94 |
| That, unrolled for chunks of 256 and 320 bytes | 0.87 | 0.83 | 0.98 | 0.95 |

The unrolled kernels fit only 64 dimensions and 512-bit vectors, which 2 to 4% did not justify. The hash itself is unchanged.
Hashing two blocks of long codes at a time gained nothing.

## Boxes

Boxes are small, and a query reads all of a part's. They are now copied to the heap when the file's checksum has just been verified, and no
search reads their mapped bytes. That needs no hash, and costs up to 1 byte of heap per row. Relative to the build before, the times
were 0.98 (`towns`), 0.96 (`drives`), 0.99 (`grains`) and 1.02 (`arcs`), which is hardly more than noise.

## What hashing still costs

An unsafe build that hashed nothing took 0.89 (`towns`), 0.89 (`drives`), 0.93 (`grains`) and 0.95 (`arcs`) of the time.
