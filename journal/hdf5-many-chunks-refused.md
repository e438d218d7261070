# `import` refused an appendable HDF5 dataset with over 131,060 chunks

**Found** by a model tester. The error called the complete dataset unwritten or damaged.

**Cause.** From that size on, the data blocks of the extensible array that indexes the chunks are paged, which jhdf does not parse.

**Fix.** `Hdf5ExtensibleArray` reads that index, and verifies the checksum of each block and page.

**Test.** `PythonFilesTest.readsHdf5WithPagedChunkIndex`. All values also matched for h5py files of 1 to 540,000 chunks, with and
without filters and a user block, and for a shrunk and a SWMR dataset.

**Cost.** The test's sample adds 270 kB to the repository.
