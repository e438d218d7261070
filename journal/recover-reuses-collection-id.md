# A rebuilt directory gave a lost collection's id to a new one

**Found** by a tester (a model). A Java client that was fixed to the lost collection read and wrote the new one.

**Cause.** The rebuild skipped labels and map versions that the lost directory may have issued, but no collection ids.

**Fix.** The new directory starts with the record of a deleted collection whose id is 20,000 above the highest known one. A random id was rejected, because
there are only 2,000,000.

**Cost.** Each rebuild of the directory uses 1% of the ids. Near their end it takes half of the rest. The gap fails if the lost side has created over 20,000 collections
of which no present node has heard.

**Test.** `RepairRiskTest.lostDirectoryIsARiskAndItsCollectionIdsAreNotReused`.
