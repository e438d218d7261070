# A deposed cell leader held a probe, so writes were refused

**Found by** a model's rerun of `coppice chaos --no-leases --seed 305801985` on 758aeb60. One node was cut off from two others, and ten
writes to a cell with a majority were refused 2.8 s later.

**Cause**, inferred from the times and reproduced in the simulator. The node led the cell and some ID shards. Its probe of the cell waited
for a read, which goes on for 2.5 s after a step-down, although this node could not reach the next leader. That used up the probe's
timeout, and the next probe had only 0.3 s to find a relay.

**Fix.** A leader redirects its pending probes when its role ends, as it fails its proposals. The caller then tries a relay.

**Test.** `CutOffCellLeaderTest`; 17 of 40 seeds fail without the fix, and none with it.

**Cost.** None. The longest write during that fault falls from 2.5 to 1.2 s in the simulator.
