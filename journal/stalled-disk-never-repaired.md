# A node with a stalled disk was never replaced

**Found by** a model tester of the fix for [hung disks](hung-disk.md). One disk of five was frozen. The node was demoted, but stayed a voter
and received new cells. A later crash of another node made those cells unavailable.

**Cause.** The node's reports had the stall, but only `status` read it. To the planner the node was live, and its replicas served.

**Fix.** Such a node receives no replica or leadership, and counts as down for the repair delay and for mass failures. Its voters are
replaced where another node can take over, and a repair is cancelled if the disk works again before any copy has finished.

**Rejected.** Treating the node as not live would also cancel slow copies to it, and stop every change of a group with two slow disks.

**Test.** `StalledDiskTest.replicasMoveToOtherNodesWhileTheDiskIsStalled`.

**Cost.** A stall of over 15 s causes copies. As with a dead node, three nodes split no cell while one is stalled.
