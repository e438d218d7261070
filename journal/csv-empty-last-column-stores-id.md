# An id was stored as a component if the last CSV column was empty

**Found** by a model tester. At dimension 3, rows such as `700,0.5,-1.25,` became the vector `[700, 0.5, -1.25]`.

**Cause.** Many programs end each row with a delimiter, so trailing empty fields are ignored.

**Fix.** `EmptyColumnCheck` refuses the file if every row ends that way, and its first component is always an integer while another is not.
[Further shapes](csv-first-rows-and-empty-columns.md) followed.

**Test.** `PointReaderTest.emptyLastColumnDoesNotTurnIdsIntoComponents`. **Cost.** A valid file of that shape must lose its trailing delimiters.
