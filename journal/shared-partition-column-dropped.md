# `import` dropped a partition column that all its files shared

**Found** by a tester (a model). `import drives/*/*/*.parquet --store-other-columns` stored `drive` on a day with two drives, and not on a day with one. A takedown by drive then found nothing.

**Cause.** Only the directories below the common directory of the files counted, and none for a single file.

**Fix.** `PathColumns` reads every `KEY=VALUE` name of the path as it was given. A shared one is stored if an option asks for it, and is otherwise named in the summary: a refusal would have broken every import from a path such as `/data/run=3/`. A file may repeat the column, as Polars writes it; before, that was refused with advice to pass the option that had been passed.

**Cost.** `--store-other-columns` now also stores such a shared directory.

**Test.** `UnchangedValuesTest.aDirectoryThatAllFilesShareIsAColumn`.
