# `import` stored wrong values from HDF5 files with bitshuffle

**Found** by a model tester of 0.5.0: with h5py's own chunk shape, 1,808 of 10,000 vectors were garbage, with exit code 0.

**Cause.** jhdf 0.13 copies a chunk's last, shorter LZ4 block as plain bytes. No test used the filter.

**Fix.** `BitshuffleDecoder` decompresses the blocks with lz4-java and checks their sizes; jhdf still transposes the bits.
300 random hdf5plugin files (bitshuffle and LZ4; nine types) then read exactly.

**Test.** `PythonFilesTest`, the `bitshuffle-` samples.

**Cost.** None.
