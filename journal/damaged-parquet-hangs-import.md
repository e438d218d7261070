# `import` never returned for a damaged Parquet page header

**Found** by a model tester, with one flipped bit in a page's compressed size.

**Cause.** Hardwood loops forever while it assembles a page that ends beyond its column chunk.

**Fix.** `ParquetPages` first walks the page headers of the projected columns, and refuses such a page.

**Test.** `PythonFilesTest.rejectsParquetPageThatEndsBeyondItsColumnChunk`. Of 4,500 random bit flips in three files, none hung, and
the new check refused 14.

**Cost.** Each page header is parsed twice, with a parser from Hardwood's internal package.
