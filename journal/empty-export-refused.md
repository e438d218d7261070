# `import` refused an empty CSV or Parquet export

**Found by** a tester (a model). A script that copied every collection stopped at the first empty one, with "the file has no data rows".

**Cause.** A file without rows was taken for a mistake unless it had the mark of an export, which these two formats lack.

**Options.** Accepting every empty file would hide a failed download or an empty pipe.

**Fix.** A Parquet footer states its row count, and so is always accepted. A CSV header is accepted if it names the id column and its other columns are valid. Several files without rows are accepted if each one is.

**Cost.** A CSV file that is cut just after such a header imports 0 points. One that is cut after any other row was always valid.

**Test.** `test_empty_export_is_imported`, `CommonTablesTest.emptyTablesNeedAHeaderWithIds`.
