# `import` took the text columns beside a CSV list for components

**Found by** a tester (a model). `id,name,color,vector` gave "'Red chair' is not a number", and `--store-other-columns` needed `--vector-column`, although Parquet needs neither.

**Cause.** The header alone decided whether a CSV file has one column per component.

**Options.** A hint in the message came first, and left the file refused. Taking any value with a bracket for the vector would choose a list of tags, or a title.

**Fix.** If exactly one unassigned column has a list of the collection's dimension in the first row, it holds the vectors. The other columns then follow the rules of Parquet: they are stored or ignored only on request.

**Cost.** None.

**Test.** `CommonTablesTest.readsTheRow`.
