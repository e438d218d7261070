# A glob skipped files whose names start with an underscore

**Found** by a tester (a model). `import 'photos/*.csv'` left out `_DSC1.csv` without notice.

**Cause.** Globs shared the rule for directories, which follows Spark. Broken symbolic links were skipped too.

**Fix.** A glob skips only hidden names and Spark's markers. A directory keeps its documented rule, since reading `_old/` would now store rows that users had set aside. The summary names every skipped data file, and a broken link is an error.

**Cost.** A glob that matched such files now imports them.

**Test.** `UnchangedValuesTest.noDataFileIsSkippedSilently`.
