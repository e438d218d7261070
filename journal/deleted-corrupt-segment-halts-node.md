# A sole voter halted when its corrupt segment was also deleted

Seen once by a model tester of 0.5.0. The node set the files of a dropped replica aside by renaming them, and the rename of a missing file was
fatal. It now renames only a file that exists, at no cost.

**Test.** `DiskSegmentStorageTest.unlinksAPreservedFileThatAnotherProgramHasDeleted`.
