# Demotions that make a group depend on two voters

**Problem.** After a demotion a group needs both remaining voters, and [the demoted one cannot be promoted without them](returned-voter-cannot-restore-majority.md).
Model testers met that in two ordinary pairs of faults:

- A loses its link to C for over 5 s, and later dies. The groups that A led stop, although B and C never failed: 37% of the queries failed.
- C restarts in an orderly way, which takes 5 to 18 s, and B crashes meanwhile: 25% failed until an operator ran `recover`.

Whether and when to demote is only a policy. The quorum rule is unchanged, so neither fix can affect safety.

## A cut link

| Option | Assessment |
|---|---|
| Hand over while the directory lists C as up | The directory's leader can be on either side of the cut. If B does not reach C either, A and B alternate and never demote. |
| **Ask B whether it reaches C** (chosen) | One message per second and pair of nodes, whatever the number of groups, and only while a voter is absent |

The leader transfers only if its own ping fails too. Otherwise the link works, the replica is at fault, and demotion is right. A failed transfer also falls back to it.

The planner evens out the leaders, and can order the leadership back to A or C. B therefore remembers each cut that was reported to it, and declines such an order until
a new test shows the link up. An expiry time would have caused two elections per group and period for as long as the cut lasts.

## An orderly restart

The stopping node tells the other voters, which then leave it 30 s. The cost is a longer window for the opposite case: if it stays down and another voter *reboots* within
those 30 s, the group waits, where it would have served after 5 to 10 s.

A node that returns in a new container has lost its proof in `/dev/shm`, so this does not help it. [Stop tickets](stop-tickets.md) do. Two designs for a proof elsewhere were examined at first, and the second became that one:

- **Each other voter keeps it.** Unsafe: one copy of the stopped disk can commit with B, and another copy later with A, which has not heard of that.
- **The directory keeps it, and accepts it once.** A start that trusts `/dev/shm` instead must then void it, or a restored copy could still redeem it.
  So the node must choose one of the two proofs as it stops, and a cluster of three nodes would lose the one that works without the directory.

**Tests.** `CutLinkDemotionTest` and `OrderlyRestartTest`.
