# A new collection had one voter

Found by a tester (a model) of 0.7.0. Of three nodes one was down, and a second had just returned. A collection that was created then had one voter per
group, acknowledged 100 points, and lost all with that node's disk.

**Cause.** `CollectionFounder` required as many voters as the directory listed as `UP`. That list lags: a leader without a majority still appends `DOWN`
records, and they commit when a node returns. Two other places had the same mistake. A split counted the eligible nodes and the stopped *voters*, and so
missed a member that was neither. And `Reconfigurer` protected the second-to-last voter only while its node was `UP`.

| Option | Result |
|---|---|
| Found every group with all its voters, down or not | A stopped voter cannot give the [founding proof](../docs/protocols/restart.md), so the group would not tolerate a fault any sooner |
| Wait until three, or five, nodes answer | No collection could be created with one node of three down |
| **Require a majority of the count that the members give** | Chosen. Two of three and three of five voters are what demotions leave, so a new group is no weaker than an old one. |

**Fix.** A collection needs `min(5, members) / 2 + 1` nodes that answer, where draining nodes are no members. A split counts all members. No change of
membership leaves one voter.

**Cost.** A creation waits while fewer nodes are listed as up, which lasts until their next report.

**Test.** `VoterCountTest.newCollectionHasTwoVoters*`. The two other places were found by reading, and have no test of their own.
