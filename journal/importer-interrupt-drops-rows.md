# After an interrupt, `BulkImporter.finish` returned without a sorted run

**Found** by a model tester of 0.5.0: `finish` threw on an interrupted thread, and returned when it was called again, with no row stored.

**Cause.** The interrupt closed the sorter's file channel. The importer had already discarded the sorter, and kept no failed state.

**Fix.** Any failure [ends the import](importer-finish-after-failure.md). The same script showed that an `add` of 2 GiB threw
`capacity < 0`; the sorter now writes in chunks of 1 MiB.

**Test.** `BulkImporterIT.interruptEndsTheImport` and `CellSorterTest.addDoesNotCopyAllVectorsAtOnce`.

**Cost.** None.
