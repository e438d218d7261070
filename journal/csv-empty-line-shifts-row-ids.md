# An empty line in a one-column CSV file shifted the row ids

**Found** by a model tester. PyArrow writes a missing vector as an empty line. Later points got the index of the row before them.

**Cause.** The CSV library dropped empty lines before the [check for empty rows](csv-rows-misread.md) saw them.

**Fix.** `CsvRows` reads them, and tells them from comments. Empty lines at the end, beside ids, or in a file with several columns are still skipped.

**Test.** `PointReaderTest.emptyLineInASingleColumnIsAMissingVector`. **Cost.** A one-column file without ids must not have empty lines before a row.
