# `drain` never ended while another node was down

Found by a model tester of 0.5.0. On five nodes, of which one was down, the drain of another waited without end and without a reason.

**Cause.** The ID shards and the directory had a voter on every node, and a draining voter left unreplaced only while no node was down.

**Fix.** It leaves if three other voters serve. If fewer than three other nodes are up, or the directory is unavailable, the command prints
what it waits for.

**Test.** `MembershipTest.emptiesDrainingNodeWhileAnotherIsDown`.

**Cost.** Such a group has four voters, of which one is down, until that node returns or is drained.
