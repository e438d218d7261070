# `import` failed if its plan exceeded one frame

**Found** by two model testers of 0.5.0: 4,300 small clusters of dimension 4,096 gave `TOO_LARGE`, at every attempt.

**Cause.** The plan had a center for every cluster of the sample, and its failure ended the import.

**Fix.** Only the largest clusters, with up to 32 MiB of centers, get regions of their own; the others are cut like unclustered points.
If a plan is still too large, as with very many cells, the import continues without it.

**Test.** `BulkPlanSizeTest`.

**Cost.** Beyond 8.4 million components of cluster centers (2,048 clusters at dimension 4,096), queries in the smaller clusters can visit more cells. That was not measured.
