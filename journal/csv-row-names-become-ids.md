# `import` took unnamed row names for ids

**Found by** a model tester. pandas' `to_csv(index_label=False)` gives rows one more field than the header. With `id` as the first name and
another list before `--vector-column`, the wrong ids and vectors were stored.

**Cause.** Rows longer than the header were refused only if the id was in a later column.

**Fix.** They are also refused with `--vector-column`. Without it, the extra field fails the check of the dimension. A further model tester
showed that an empty last field hid the extra one, so trailing empty fields now count unless the header has them too.

**Test.** `PointReaderTest.rejectsRowNamesWithoutAHeaderField` and `emptyLastFieldHidesNoExtraField`.

**Cost.** In such layouts, a harmless extra delimiter after the vector's column is refused too.
