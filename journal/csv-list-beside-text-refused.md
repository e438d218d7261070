# `import` took the text columns beside a CSV list for components

**Found by** a tester (a model). `id,name,color,vector` gave "'Red chair' is not a number", and `--store-other-columns` needed `--vector-column`, although Parquet needs neither.

**Cause.** The header alone decided whether a CSV file has one column per component.

**Options.** A hint in the message came first, and left the file refused. Taking any value with a bracket for the vector would choose a list of tags, or a title.

**Fix.** If exactly one unassigned column is named `vector` or `embedding`, and the first row has any list, it holds the vectors. Otherwise the error names `--vector-column`. The other columns then follow the rules of Parquet: they are stored or ignored only on request.

**The first fix was wrong.** It took the only column whose first value was a list of the collection's dimension. A tester (a model) imported two files with a text and an image vector, whose first rows each lacked one.
Some ids got text vectors and others image vectors, with exit code 0. Only the header is the same in all files, so it now decides. A second tester found that an empty value in the named column still made the file read as a table of components, which stored another column; that value is now an error.

**Test.** `CommonTablesTest.readsTheRow`, `UnchangedValuesTest.refusesWhatItWouldChange`.
