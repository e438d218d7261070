# Ranking centers in 16 bits, and empty balls

## Problem

On `grains`, routing and the search took 51 us of a query at 1 million points, and 94 at 3 million. A quarter was routing, and much of that was one pass over byte codes of all balls.
The ranking of a cell's parts had a kernel of the same kind. Both converted each byte to float32, which takes 30 vector operations per center of 64 dimensions with AVX2.

## Why a query near a small cluster needs further cells

The guess was that the planner cuts through clusters. It does not matter: of 0.60 further cells per query, 0.012 have a neighbor.

| `grains` | Share of the queries | Further cells per query of all | us per query of all |
|---|---|---|---|
| 1M: no further cell | 91% | 0 | 30 |
| 1M: further cells, but fewer than half of the 11 | 3% | 0.06 | 3 |
| 1M: more | 6% | 0.55 | 18 |
| 3M: no further cell | 87.5% | 0 | 21 |
| 3M: a radius below 3 | 6.6% | 0.75 | 12 |
| 3M: from 3 to 5 | 4.7% | 0.96 | 17 |
| 3M: more | 1.2% | 0.41 | 26 |

The centers of clusters are about 11 apart, and the bisectors with the nearest ones about 3 to 4 from a center. A query in a heavy tail is 4 or more from its center, with as large a radius.
Every leaf owns the empty space up to its bisectors, so only a cell itself can prove that the space is empty. The work of such a query grows with the data, whereas IVF at recall 0.999 never looks there.
[Distances to subspaces](subspace-predicate.md) do not change that.

## Center codes

`CenterCodes` rounds a center and the query to integers, so that each stage of 64 components has a norm of at most 181. The dot product then fits 16 bits, and takes 10 operations per center.
Routing computes the separations from the pivot only in blocks where the distances leave over one ball in 32. The price is an error of 1.3% of each norm, against 0.6% of the center's alone.

**Margins.** Let u = 2^-24. The dot product and the squared norms of the codes are exact. Scaling them and forming the squared distance errs by less than 10 u N, where N is the sum of the two squared norms,
and the kernel allows 128 u N. A squared distance is at most 2 N, so its root keeps a relative margin above 2^-20. The errors of both roundings are measured. Computing the scaled components and measuring
those errors add less than 2^-11 code units at 4,096 dimensions, and 2^-8 are allowed. Norms are raised to at least 2^-50, so no scale underflows, and norms above 2^50 take the float32 path.

## Empty balls

A part of outliers surrounds the clusters, so no half-space excludes it, and nearly every query scanned its byte codes. The support table now holds the distance from the pivot to the nearest such row instead
([proof](scan-proof.md)). The build gets it from the dot products that it computes anyway.

## Results

One thread routed and searched 16,384 top-20 queries one at a time, on the cells of a bulk plan, with AVX2 and seed 41. The builds alternated in one process every 512 queries, and their answers were equal.
The machine, a Zen 5 virtual machine, was busy. Entries are us per query in successive rounds.

| | Before | Center codes | Also empty balls |
|---|---|---|---|
| `grains`, 1M | 55.0, 54.6, 54.8 | 51.8, 53.0, 51.0 | |
| Its routing | 13.3, 12.7, 13.0 | 10.6, 10.7, 10.3 | |
| `grains`, 1M, another process | | 47.1, 55.9, 54.2 | 45.4, 55.9, 52.3 |
| `grains`, 3M | 95.6, 93.3 | 92.0, 90.9 | 86.2, 83.0 |
| Its routing | 26.8, 26.2 | 23.8, 23.7 | 22.2, 21.2 |
| `arcs`, 1M | 30.5, 30.5, 26.8 | 30.3, 30.5, 26.6 | 30.0, 30.4, 26.4 |

The last column has two small changes that were not measured apart. Routing loads the tree entries of its candidates together, and in the runs of 3M and `arcs`, an excluded part no longer prepares its verification.

**Roofline.** The pass needs 4 multiplications per center, or 2 cycles, and one cache line. It gained 1.7 times instead of 3, probably because the scans evict the codes.
The rest of a cheap query is flat. On `arcs`, the largest item of a node is the 8% that it waits for the rows that it re-ranks.

## What failed, and what remains

| Trial | Result |
|---|---|
| An empty ball wherever it beats the half-space for a query near the pivot | 1.3 us less in the home cell and as much more in the others, whose queries are far from every pivot |
| A quarter or four times the price of a cache miss in the code planner | 2 to 5% slower on `arcs`, both |

Not built: a flat table of each part's first eight axes, which would exclude it for a distant query from 2 KB instead of 6 to 8. Those projections take 17% of the search at 3 million points, so it might save 6% of a node there, and 3% at 1 million.
