# Byte codes for wide parts

## Problem

Outliers, and the few rows of each cluster in a freshly flushed segment, end in parts that span the whole cell. No bound excludes such a part. Nearly every
query computed weights for its code and scored all its rows, although it was far from each of them.

## Options

| Option | Why it was or was not chosen |
|---|---|
| Append new rows to their nearest existing part | It does nothing for outliers, and a part would stop being immutable and belonging to one file. It was not built. |
| **Give wide parts the byte codes of write buffers** | They need no weights, and exclude a distant row by its first components. No format changes. |

The codes are built from verified vectors at the first search that needs them, and stay on the heap. The widest parts without boxes get them, up to
one byte per 8 components of a segment, or 256 KiB in a small one.

The final build without these codes, relative to the final build, on one million rows, by the [usual method](cheap-queries.md#method):

| | `towns` | `drives` | `grains` | `arcs` |
|---|---|---|---|---|
| Scan time without them | 1.10 | 1.11 | 1.07 | 1.23 |
| Heap, bytes per row, without and with them | 14, 16 | 11, 11 | 20, 30 | 15, 20 |

Using the codes also where the query is far outside a part's ball gained 8% on `grains`, and nothing elsewhere.

The codes are now [built on opening, and scanned in stages](small-clusters.md#byte-codes).
