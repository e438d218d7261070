# The warning about an HDF5 file's distance ignored the collection's metric

**Found by** a tester (a model). An `angular` file got the warning "Coppice uses Euclidean distance" in a cosine collection, and a `euclidean` one got none there.

**Cause.** The reader compared the attribute with a constant from before collections had metrics.

**Fix.** `import`, `query` and `estimate` pass their metric. `angular` counts as cosine. The help of `--max-distance` had the same assumption.

**Cost.** None.

**Test.** `test_hdf5_distance_is_compared_with_the_metric`.
