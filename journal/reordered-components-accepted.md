# `import` swapped the components of a second file

**Found** by a tester (a model). One call with `id,lat,lon` and `id,lon,lat` stored wrong vectors.

**Cause.** Each file's components were chosen alone, and these names have no order of their own.

**Fix.** All files of a call must have the same component names in the same order, ignoring case, unless `--component-order file` is given. Comparing only the shared names would miss `lat,lon` beside `longitude,latitude`.

**Cost.** Files that name their components differently need that option. Separate calls cannot be compared.

**Test.** `UnchangedValuesTest.allFilesNeedTheSameComponents`.
