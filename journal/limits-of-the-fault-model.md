# The limits of the fault model

**Problem.** Seven of the 19 known ways in which 0.6.0 lost data or answered wrongly have no fix. Each was said to be indistinguishable from a run that must succeed.
A model reviewer that wrote none of the code checked each argument again, against the code without leases. For each it looked for two runs that give the deciding
process the same state and input, where one run requires service and the other a refusal. It ran only the tests that the last section names.

| Fault | The run that looks the same, and must succeed | Verdict |
|---|---|---|
| A Java caller stops waiting on [a wrapper](derived-future-timeout.md) such as `allOf` | The caller still waits on it. The JDK tells the wrapped future nothing in either run. | Holds for another client's write. The client's own later writes are now always protected. |
| [`recover` runs while the absent nodes are cut off](recover-during-partition.md) | For the majority, a plain partition. For the minority, a destroyed majority. | Holds. History ids keep the sides apart when they meet, but cross no partition. |
| [A copy of a sole voter](old-sole-voter-rolls-back-cluster.md) starts after a reboot, and reaches no member | A cluster of one node reboots | Holds only with the same `--seeds` in both runs. Since 0.8.0 a single node needs another seed to grow, which ends the case unless the command line is restored too. |
| [Two voters start from old disks](two-old-disks-lose-writes.md) after reboots | A power loss at the time of the copies | Holds. Other nodes or clients may remember more, but that run must not wait for them. Since 0.8.0 a cell [asks those that it reaches](cell-forgets-witnessed-commit.md). |
| [A stopped node's memory snapshot](memory-snapshot-restores-sync-position.md) is resumed beside a voter that has missed its later run | The node restarts while the third voter is absent | Holds. The original of a trusted copy is now in another history, and is a case of the second row. |
| A running node is cloned or resumed, and no reachable peer remembers its later messages | The node pauses, and the third voter fails | Holds only for a peer that has received nothing since the snapshot; see below. |
| [A CSV header of ordinary numbers](csv-header-of-decimal-numbers.md) | The same bytes from `numpy.savetxt` | Holds, as long as a file without a header must import without an option. |

## Where an argument covers less than its limit

- **A resumed node** is also missed if its peer has restarted, or if the node has sent as many batches again. Stored counts and random values could detect both. That is not built.
- **Two old disks** can give two entries the same term and index. If a node of the lost history returns, Raft then takes the logs as equal. An ID shard
  [halts on such an entry](foreign-entry-stops-node.md) unless it happens to fit.
- **The CSV argument** says that no reader is right about both files. It does not forbid asking. Removing the check for an evenly spaced first row therefore turned a refusal of 0.6.0 into a stored header.

## What still depends on a clock

| Mechanism | With a wrong clock | Assessment |
|---|---|---|
| The membership lease of 20 s | Nodes that were stopped during `recover` start again without a reboot, on machines whose clocks stood still, and reach only each other. They serve the evicted history. A coordinator with a fast clock has the same effect: with one at 8 times the rate, a model tester got 46 stale results in 57 searches on real processes, and none in 40 with correct clocks. | A case of the second row, although the nodes were stopped: for them it equals a quick restart beside an absent voter, which must serve. Timing the wait on all present nodes would only need more clocks to be wrong. |
| The read-only period of a rebuilt ID shard, and the expiry of over 2,048 sessions | The retry of a caller that still waits could apply a second time, over another client's write | Fixed by [dated attempts](expired-sessions.md). Only callers that send no date, such as the clients of 0.6.0, still rely on these periods. |
| Leases, departure windows and tokens beside a node of 0.6.0 | As in 0.6.0 | It ends with the upgrade. |

## What the check found

- Probes confirmed the scans of a resumed leader even through a peer that remembered its later messages (`ResumedNodeTest`).
- The evenly spaced CSV header above (`InputErrorTest`).
