# Empty collections of a high dimension ended the nodes

**Found by** a tester (a model). With a heap of 512 MiB, a node ended after 808 empty collections of dimension 4,096. The [catalog's limit](bounded-catalog.md) would have allowed 2,600.

**Cause.** Each routing tree allocated five vectors of scratch space, and a node has one tree per collection in each of its maps. The estimate was measured at dimension 64, and had no term for it.

**Fix.** The four pivots are allocated when a ball first needs them, and the estimate counts the fifth vector. Counting all five would have allowed about 450 such collections per GiB.

**Test.** `BoundedCatalogTest.highDimensionLowersTheLimit`.
