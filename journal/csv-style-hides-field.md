# Two common styles of CSV hid rows from filters

**Found** by a tester (a model). Running variants of a sample file showed them. With the header `DRIVE`, `--store-other-columns` stored text under that key, beside the declared field `drive`. With `, ` as the delimiter, every keyword began with a space.

**Cause.** Column names match in any case, but keys do not. Text was kept with its spaces, even where the header showed them to be padding.

**Fix.** A column that differs from a declared field only in case is refused, and the message names both ways to store it. If a space follows every delimiter of the first row, spaces outside quotes are removed.

**Cost.** None for other files.

**Test.** `UnchangedValuesTest`: `refusesWhatItWouldChange`, `readsValuesAsCommonToolsWriteThem`.
