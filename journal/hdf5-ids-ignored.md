# `import` ignored HDF5 ids outside plain integer datasets

**Found** by a model tester. Ids in a subgroup, a compound dataset, decimal strings, an attribute or a row vector were ignored, and the
rows were stored under their row indexes, with exit code 0.

The search described here was replaced by [one rule for all columns](tools-lose-no-data.md).

**Cause.** Only integer columns in the vectors' group and its ancestors counted as possible ids.

**Fix.** Before the row index is used, `Hdf5IdSearch` visits every dataset and attribute. One with an element per row needs an option
if it has an id's name, integers, or strings whose first 256 are decimal, also as a compound's member. `.npz` already refuses any other array.

**Test.** `PythonFilesTest`: the eight `*-ids.h5` of `write_hdf5_id_samples`; `unrelated-metadata.h5` must import without an option.

**Cost.** Integer labels in any group now need `--row-ids`, as those beside the vectors did. The search reads every object header.

**Unreadable objects.** jhdf cannot list some valid groups and attributes, such as those with an opaque datatype, or a `libver="latest"` group
of 20,000 datasets. A first version skipped them with a warning, and so still ignored their ids. They now count as possible ids, and such a file needs an
option even if it has none. A second model tester met that with virtual datasets in a subgroup, and under `libver="latest"` with bool, compound and
dimension-scale ones. The test is `test_hdf5_ids_in_an_unreadable_group_are_not_ignored`.
