# CSV rows with missing values or stray quotes were dropped or shifted

**Found** by a model tester of 0.5.0; the last two cases were accepted limits. All exited with 0, and all are now refused.

| Input | Effect and cause | Refused if |
|---|---|---|
| `,,`, as pandas writes a missing vector | It was skipped like a blank line, so later rows got the wrong row index | Data follows, and the file's own ids are not used |
| An empty field between spaces | Repeated spaces are one delimiter, so later fields shifted | The row has fewer fields than the header |
| Unescaped quotes in a TSV file | The rows between two quotes became one field | Each line of the record has a whole row's delimiters; not for commas or spaces |
| Columns `x1,x10,x2` | Components were taken in the file's order | The names have consecutive numbers in another order; also in Parquet |
| A header such as `400.5,401.5,...` | It was stored as a point | It has 8 or more monotonic values, and the next row does not |

A short numeric header such as `0.5,1.5` is also a valid point, byte for byte, so no reader can tell; it needs `--header`. Columns with
other names carry no order but the file's, because a cluster stores no column names.

**Test.** `PointReaderTest`: `namesLineAndCause`, `rejectsEmptyFieldsAndQuotesThatShiftValues` and `monotonicFirstRowAboveOtherRowsCouldBeAHeader`.

**Cost.** Such files need a correction, or `--no-header`.
