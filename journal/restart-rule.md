# Restarting from a disk that may be old

## Problem

Node C lags while W and X commit. X then restarts from an old disk while W is paused. X and C elect a leader that lacks
acknowledged writes. To them this looks like a crash of X at the time of the copy.

0.3.0 tried to *detect* the old disk: peers remembered each node's WAL position as witnesses, and the ctime of a marker file and of
the newest WAL file revealed copies. Each audit found a way past it. A block-level snapshot has the right ctimes: 9 of 9 runs lost
writes, on 3, 5 and 7 nodes, because a cell has three voters whatever the cluster's size. A witness that returned with an empty disk
vouched for a copy. A `chown -R` was a false positive. The mistake was to keep plain Raft's availability as a requirement.

## Options

| Option | Result |
|---|---|
| Witnesses and ctimes | Loses writes, as above |
| A marker outside the data directory; inode numbers | A VM snapshot includes them |
| Every restart waits for all voters | One restart while a node is down stops the cluster |
| Recovering replicas count less in quorums | Sound, but a restart while another voter is dead waits for good |
| **The same, and absent voters are demoted** (chosen) | Waits only where two faults overlap within about 5 s, or after a restart of all but one |
| Trust every disk | Kept as `--trust-disks`, for clusters whose disks are never restored |

The rule was first checked in Spin, completely for three voters with unlimited restarts, three terms and two entries, and at
smaller bounds with membership changes and four or five voters. The model has no leases, reads, compaction or unsynced writes.

## The rule, and what each clause prevents

`RecoveryScript` has the schedules, and `simulation/mutations.toml` the removal of each clause.

| Clause | Without it | Schedule |
|---|---|---|
| A quorum is all voters, or a majority with half of all voters recovered | A lost write, through votes or through acknowledgments | `FORGOTTEN_ENTRY`, `FORGOTTEN_TERM` |
| Recovery ends with the commit of an entry that was created after the start | A deposed leader ends it, and commits | `FORGOTTEN_TERM` |
| A recovering replica neither reads nor confirms reads | A stale read | `READ_ON_*` |
| It counts only for entries and elections from after its start | With four voters, two successive rollbacks each complete a quorum | `LATE_APPEND`, `LATE_VOTE_REQUEST` |
| No vote is repeated, and grants name the candidate's run | One member leads a term twice | `REPEATED_CANDIDACY` |
| An uncommitted configuration also needs the previous quorum | A deposed leader demotes the only current voter | `DEMOTION_BY_DEPOSED_LEADER` |
| Its commit is persisted | Two restarts wait for a demoted voter | `RESTARTS_AFTER_DEMOTION` |
| An empty voter does not count toward all voters | An old and an empty disk lose a write instead of stopping | `OLD_AND_EMPTY_DISK` |

## Choices in the implementation

- **No `Recover` entry type.** The leader appends an empty entry and names its index, with the boot id, in each append. An entry
  that held the boot id could be compacted into a snapshot before its subject saw it.
- **Leases needed no change.** A lease is confirmed by recovered voters only. Every later quorum has one of them that has kept
  running, has restarted with a term above the first and so assumes a full lease, or has recovered from a leader that knows.
- **A demoted voter stays a voter in the placement**, so the planner cannot take it for a read replica. Only silence demotes. A
  rule by lag would leave two voters under a burst of writes, and the loss of either would then stop the group.
- **An emptied node does not take over member ids.** Adopting the node id of the address's last holder makes two clones whenever
  an address is reused. An empty voter matters only to an even number of voters, so a voter whose address has a new node instead
  counts as an empty one that agrees with everything. The leader then acknowledges nothing until it has promoted the successor.
  A replica with a corrupt segment keeps its member id and restarts empty, with no planner order. Together they repair the
  two-voter group that one lost disk used to stop for good.

Erased voters and `CommitNotice` were then added to the model, which found two faults that no seed had. A paused candidate
combined a forgotten vote with a voter that was erased later; the set of erased voters is now fixed at the start of each round
(`LATE_ERASURE`). And two of four voters that keep running, while each takes the other for erased, both win a term
([since fixed](both-voters-replaced-across-partition.md)). The searches below then completed without a violation.

| Nodes, initial voters | Terms, entries | Restarts | Other | Million states |
|---|---|---|---|---|
| 2, 2 | 3, 2 | Any | | 0.5 |
| 3, 2 and 3, 3 | 2, 2 | Any | Membership changes | 31 and 65 |
| 4, 4 | 2, 2 | 1 | One loss; two losses with the erased nodes stopped | 5.5 and 9.2 |

## What the simulators found

The Raft simulator with rollbacks found no safety violation in 100,000 seeds, but these ways to wait for good:

| Failure | Fix |
|---|---|
| A removed voter learned of the commit first and left; the others still needed it for the previous quorum | A voter becomes a learner before it is removed |
| A demoted voter had the longest log and alone knew of the commit, so it refused every candidate and could not campaign | It answers with `CommitNotice` |
| A late reply of a member's earlier run hid that it needed a snapshot | A new boot id resets the stream |
| A split chose a node that had just died, and the new cell never had all its voters: about 0.5% of the system's seeds | A split first asks its voters; a new group does without an erased minority |
| A restored learner of an idle group knew only former voters, so it never found the leader | Its node announces it to the voters in the map |
| A new node became a voter before the directory had published it, and restarts lost its address | The announcement carries its record |
| Idle groups took 12 s to demote the node that had led the directory | The directory's timeout counts as absence |
| A replica with an old configuration did not know that its group waited, and was not released | Disks are trusted per group |
| A delayed report of its predecessor replaced a node that was down, and the directory needed its vote to admit it again | Raft messages go to a replaced node that has just sent one |

## Long runs

| Run | Commit | Result |
|---|---|---|
| `simulation/run 1000000 100000`, with 14,830 rollbacks and 8,583 empty disks | 6219308 | No wrong answer or lost write. Two seeds of `coppice recover` fail: in 1064385, evicted nodes resume while the only other node is down, and never learn of their eviction; in 1089729, the script stops every node. |
| `coppice chaos --duration 3600` on eight cores | b05157f | 403 faults, 375,400 acknowledged writes, 521,429 exact searches and no violation. Three rounds needed `recover --trust-disks`. |

Both precede the fix of `LATE_ERASURE`. Later runs failed more often, for two reasons. The simulated
operator no longer aids a group after a lost disk alone, which exposed new cells of two voters (4 of 20,000 seeds at e23debf). And a
group now counts as new only with an empty log. Two voters that hold only the first entry cannot tell whether it was committed and
one of them restored, so they wait (70 of 100,000 seeds at 58bb585, both cases together). Letting one of two voters elect alone passed the
four seeds, but was not adopted: it is not modelled, and it removes the guard against an old and an empty disk.

## Cost

Three one-core nodes with 300,000 `drives` points served 6,000 queries/s and 3,000 writes/s, on a quiet machine, alternating
between the commit that added the rule and its parent. Queries per CPU-second were 2,440, 2,587 and 2,736 with the rule, and 2,564,
2,530 and 2,538 without: no difference beyond the noise. A new cell takes two more round trips.

## Halting

Beyond the fault bound, a replica can meet a leader that contradicts its committed entries. Neither history can be preferred, and
dropping the replica would hide the loss, so the group halts durably. A snapshot may legitimately contradict a deposed leader, so a
conflict with compacted entries counts only if the leader has committed its own entry.

With trusted disks, the two histories often elected leaders of the same term. Their entries then matched by index and term, and an
ID shard threw while applying the mixture. Such clusters now advance terms by a random amount of up to 2^20.

## Leases after a suspend

`System.nanoTime` stops during a suspend, so a lease outlived its expiry. Advancing the clock by jumps of the wall clock would be
unsafe, because a leader would stop waiting for lease holders early. Nodes read `CLOCK_BOOTTIME` instead: 46 ns per call against
39 ns in a loop on one virtual CPU of an AMD EPYC. No real suspend was tested; `LinuxTest` compares the clock with `/proc/uptime`.

## A group that only looked new

The exception for a new group first tested the commit index. With 256 ID shards, an idle shard's follower could stop before it had
stored the first commit index. With an old copy of a second voter and the third erased, the two then started the group afresh and
lost acknowledged writes, in 4 of 4 runs on real processes. The exception now needs an empty log, which `RecoveryTest` checks.

## New groups

**Problem.** The first voters of a group started as recovering, so the group needed all of them until each had seen the first commit. One
disk lost in that window made it wait for good: 70 of 100,000 seeds at 58bb585, and 6 of 6,000 at 5782fed. A voter that stayed down
left a cell without a leader. The first cell, the ID shards, the directory and the groups of `recover` had the same window.

A node that creates its first replica of a group has lost nothing, unless it was restored to a time before the group. It only has to rule that out.

| Option | Assessment |
|---|---|
| An erased minority counts in a new group (0.4.0) | Covers only empty logs, and not two voters. It was not modelled, and its first form lost a write. |
| A group takes no data until all voters hold an "established" entry | Three more rounds with a sync. A voter that stays down still blocks it. |
| The donor retires a cell that does not start | It could retire one that another donor has filled. It does nothing for the other groups. |
| The donor puts the voters' boot ids into the first placement | Stale if a duplicate order begins the split twice, and a reply to a report does repeat orders. It changes a stored record. |
| **Each voter asks all others, before the group is created, whether they know it** (chosen) | One more round trip before `Begin`, without a sync. The first election and commit need only a majority. The quorum rule loses its exception. |

Whatever an earlier run has promised, it has promised to another voter, which then knows the group. The proof lives in memory
(`GroupFounder`). The groups of a new cluster need no inquiry: a node id that this process has generated had no earlier run.

The Spin model got replicas that do not exist yet, inquiries and creations in any order, and disks from before the group. Its first
search found two leaders of one term in the code as it was first written: an empty replica had voted before its node's map had the
placement, and the inquiry read only the map. No seed had found that. With the fix, and two terms with a leader and two entries:

| Voters | Restarts | Million states | Result |
|---|---|---|---|
| 2 | Any | 0.2 | No violation |
| 3 | Any | 67 | No violation |
| 3, without the inquiry, or with a proof that survives a restart | 1 | | Two leaders of one term |

The simulator found a new wait, in 4 of 30,000 seeds. A group can now start, and change its configuration, while one voter is down. That
voter then began as *empty*, so a restart of another waited for it although no disk was lost. It now counts as an old disk.
`NEW_CELL`, `MISSED_CELL` and `FORGOTTEN_CELL` are the scenarios of the three kinds.

**Cells without leaves.** An aborted split leaves one. The planner retired it after a timer that restarted with each leader of the
directory; in seeds 4065247 and 4041888 at 58bb585, that leader changed 33 and 44 times in two minutes. The cell's own leader now
retires it after 10 s. That is safe at any time, because a donor whose `Stage` is refused aborts.

### Runs with this design

| Run | Commit | Result |
|---|---|---|
| 100,000 seeds from 6,400,000 | 1911f4f | One write times out ([a long freeze](simulation.md)) |
| 100,000 seeds from 6,500,000 | d786b30 | All pass |
| 30,000 seeds from 6,700,000 | bfba604 | One query times out: its client asked one unready node 5,751 times. Fixed in 35d9706. |
| `coppice chaos` for 20, 60 and 23 minutes | 530bd4f, 1911f4f, 3082223 | No violation; 2, 3 and 1 rounds needed `recover --trust-disks` |

In each of those six rounds, one node lost data and another went down 0.6 to 5.0 s before or after it, which is less than a demotion takes. That is the rule's first
wait. It outlasts the faults because the absent voter returns without its replica. In two rounds its disk was old instead of empty. The logs of one showed a
wait for the replica of a cell on that node, whose id was unchanged. Counting a missing replica as an old one would end that wait, but two old disks would then lose
writes where they now stop the group. Only a group's first voters count that way, since they can lack a replica without any loss.
