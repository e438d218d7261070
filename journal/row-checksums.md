# One pass over a row, and one wait for many parts

## Problem

On `arcs`, the last step took 19% of a scan. For 20 results it waited for memory again to read their keys, copied each row twice, and computed its CRC32C.
On `grains`, a query visits about 45 further parts, and each began with a chain of dependent cache misses of 250 ns. The [method](lookup-table-kernel.md#method) is that of the lookup tables.

## Changes

- A row's hash on the heap now covers its key as well as its vector. One loop computes the hash and the distance, and the id stays with the candidate. That takes no more memory, and a search still
  detects damage to any byte of a key. [Two earlier designs](small-clusters.md#what-failed-and-what-remains) needed 8 more bytes per row.
- The squares of the exact distance come from vector instructions, and only their sum is sequential. The result is the same bit for bit.
- The shortlist finds its k-th value and its order by counting, without branches.
- Once a query has its radius, it lists the remaining parts, sorts them once, and reads the first lines of all of them together.
- A stage of byte codes has eight consecutive components, so the query is scaled once instead of gathered in each stage.

| Scan time relative to the build before | `drives` | `grains` | `arcs` | `blobs` |
|---|---|---|---|---|
| All of these, without lookup codes: with AVX2, or for `blobs` without axes | 0.94 | 0.91 | | 0.93 to 0.98 |
| The last two, with shorter loops for the early loads of rows | 0.98 | 0.97 | 0.97 | |

The first three were not measured apart.

`Searcher.mayHaveRowWithin` became slower with the early loads, since it often gave up after a few of the loaded parts. It now gives up at once if the ball meets more parts than its limit allows.
On the further cells of `grains`, an attempt takes 6 to 8 us and prunes 54% of them. Before all these changes it took 11 to 13 us and pruned 65%.

## What failed

In C, four byte loads and their sum took 12 ns per line of a scattered row, and two loads that each cross a line 3.8, against 3.4 with a prefetch instruction.
In the scan of the file's codes that gained 0 to 4%, since those blocks are close together.

## What remains

A `grains` query spends about 20 us in its own cell and 35 in others. Three quarters of the latter go to the third of those scans whose ball meets most parts of the cell.
Their byte codes run at about three quarters of the limit that their lines set, so they need tighter bounds and not a faster kernel.
Not built: 8-bit axes for a first test of a part, which would save an estimated 10% on `grains`.
