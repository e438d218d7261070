# Added nodes do not relieve a cell whose majority is full (open)

**Found by** a model tester. With two of three disks full, the cell had not moved 100 s after two empty nodes joined.

**Likely cause.** The configuration entry follows commands of the current term, which `LogBackpressure` drops. After a restart of the
leader they are inherited entries, and the cell moves within 20 s. No fix was tried.

**Test.** `FullDiskTest.addedNodesRelieveAMajorityThatCannotFlush`, expected to fail.
