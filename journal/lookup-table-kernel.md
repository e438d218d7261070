# Lookup tables for learned embeddings (not built)

## Problem

On learned embeddings a query scores hundreds of thousands of rows. A stand-alone prototype with 6-bit product quantizer codes and 8-bit lookup tables
had been 1.7 to 3 times as fast as the index on an Intel Emerald Rapids. It needs a new code, a new proof and 100 bytes per row, so it was first measured on another processor.

## Measurement

`photos`, 845,000 rows, k = 20, 512 queries, one vCPU of a shared Intel Ice Lake. The entries are microseconds per query, from one unpaired run each. Other load changes them by up to half.

| | Queries per batch: 1 | 16 | 64 | 256 | Build, us per row |
|---|---|---|---|---|---|
| AVX-512, index | 2,403 | 955 | 674 | | 6.5 |
| AVX-512, prototype | 2,702 | 671 | 456 | 389 | 20 |
| AVX2, index | 2,404 | 1,931 | 1,748 | | 7.0 |
| AVX2, prototype | 2,632 | 1,302 | 699 | 537 | 16 |

The comparison favors the prototype. It has no cells, writes or filters, its radius shrinks across all parts, and its codes need no checksums.

## Decision

Not built yet. It gains nothing for a single query, and 1.4 to 1.5 times for 16, which is about what a p99 of 25 ms allows on one core. The gain of 2.5 needs
batches of 64 or more, so the node must form those first.
