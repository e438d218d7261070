# A `KEY=VALUE` directory above a file made `import` refuse it

**Found** by a tester (a model). Files that 0.7.0 imported were refused: `month=01/` with the integer column `month`, `date=2026-01-05/` with times of that day, `lat=52/lon=13/` with exact coordinates, and `payload=full/`. A checkpoint of 0.7.0 for a file under `run=3/` belonged to "other input".

**Cause.** The [fix for shared partition columns](shared-partition-column-dropped.md) treated every directory as a partition, whose text must equal the file's column. It also added a key to the payloads, which the checkpoint's checksum covers.

**Fix.** A directory that all files share only supplies a key that the file lacks, and never whole payloads. It is converted after the file is parsed, so one that yields cannot cause an error. The summary names it with its value. A directory that tells the files apart must still agree with the column, but numbers and booleans compare by value.

A checkpoint now records whether shared directories count, and a resumed import reads them as its first run did. Accepting the old checksum alone would have stored the key in only the later rows. Ignoring shared directories again would have brought back the earlier bug.

**Cost.** One more field in the checkpoint. A single file under `k=7/` whose column `k` is 8 is stored with 8, as in 0.7.0.

**Tests.** In `UnchangedValuesTest`: `sharedDirectoryYieldsToTheColumnsOfTheFile`, `partitionMustAgreeWithItsColumnByValue` and `resumedImportReadsSharedDirectoriesAsItsFirstRunDid`.
