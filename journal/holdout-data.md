# Data that Coppice was not tuned on

**Problem.** The index and the routing tree were tuned on the same generated families on which their speed is reported.

A model that had not worked on either wrote two more families in `tools/holdout_data.py`. It had seen the one-line summaries of their classes, but not their algorithms, and it did not run
Coppice on the data. The first parameters that it chose were kept.

| Family | What the earlier families lack |
|---|---|
| `landcover` | Unit length, no negative components, and clusters that are simplices and share vertices |
| `revisits` | Integer components with tied distances, three levels of clusters, and offsets that all clusters share |

The only check was that an inverted index is fast on them, so that the comparison is not an easy one. `tools/peers.py` ran once on one core, with 200,000 points, seed 1 and 1,000 queries:

| Family | FAISS flat, queries/s | FAISS IVF at recall 0.999, queries/s | Lists probed, of 2,048 |
|---|---|---|---|
| `landcover` | 1,900 | 26,400 | 8 |
| `revisits` | 1,300 | 32,000 | 10 |

## Result

Each entry is one run of `tools/query_benchmark.py` with 1 million points, seed 5821, four one-core nodes and three generator cores, on a busy AMD EPYC with AVX-512. The two families ran at the same time,
d799a4f3 first and then 0.6.0. FAISS ran beside each cluster. No checked answer was wrong, and no write was lost.

| Queries/s per core | d799a4f3 | 0.6.0 | Ratio | FAISS IVF beside d799a4f3 | Ratio | Cells and rows per query |
|---|---|---|---|---|---|---|
| `landcover` | 4,110 | 2,950 | 1.4 | 14,100 | **0.29** | 4.0; 2,600 |
| `revisits` | 1,690 | 3,590 | **0.47** | 13,100 | **0.13** | 1.0; 2,100 |

**Both miss the targets** of 2.5 times 0.6.0 and twice FAISS. These are the holdout figures; everything below was done after seeing them.

## Tiny clusters in groups

A `revisits` query read one cell and 2,000 rows, and still took 350 to 480 us. Routing had about half of the profile. The import's sample of 200,000 rows had resolved each site in each season, clusters of some ten points,
so the tree had 9,158 nodes. A query's ball met 22 leaves, and building the balls' neighbor lists took 16% of a node.

| Sample | Tree nodes | Cells per query | Leaves per query | Routing, us, with all lists built |
|---|---|---|---|---|
| 200,000 | 9,158 | 1.01 | 21.8 | 28.7 |
| 50,000 | 1,941 | 1.02 | 4.5 | 6.5 |
| 20,000 | 1,136 | 1.08 | 3.6 | 5.6 |
| 8,000 | 729 | 1.29 | 3.3 | 2.6 |

A smaller sample for all data would undo [what `grains` gained](routing-small-clusters.md) from the large one. A minimum cluster size would leave these points without any ball.
So the planner measures: with at least 2,000 nodes and at most 400 points per node, it also plans with a quarter of the sample. It takes that tree if it has at most half the nodes, and sampled queries visit at most 10% more cells.
That adds about a tenth to such a plan's time. A tree that grows by splits, without an import, is not checked in this way.

With that rule, one run of the same data gave **10,980** queries/s per core instead of 1,690: 3.1 times 0.6.0, and 0.69 times the 16,000 of FAISS beside it. A later condition, 400 sampled rows per cell, does not affect this plan.
Beside it, `grains` with seed 9312 gave 7,180, or 0.55 times FAISS; its tree is too small for the rule.

`landcover` is unchanged. Its clusters touch, so the tree has about 100 nodes and cuts through them. Four sample sizes gave 3.7, 3.6, 2.2 and 3.6 cells per query, so choosing among several plans might help; that was not tried.
