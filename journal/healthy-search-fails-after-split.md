# A search of healthy cells failed in an outage right after a split (open)

**Found by** the simulator: seed 9201975 on e4bfbf6f, one of 5,000. Within 1 s of the last split, the directory and three of four cells lost their
majorities. A search that needed only the fourth cell failed with an error.

**Cause.** Not traced, and no fix was tried. A coordinator whose tree lacks the split may have nobody to learn it from.

**Test.** `OutageSearchTest`, which is skipped while the failure shows.
