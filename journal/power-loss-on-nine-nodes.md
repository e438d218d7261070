# Requests fail after a power loss of all nodes (open)

**Found by** [two runs of 0.5.0 on nine machines](chaos.md#nine-machines-with-release-050), with 1,300 and 133 errors. Their script was not kept.
`tools/power_loss_schedule.py` repeats their fault counts, lengths, TLS and `--churn` on one machine, with the original window: a power loss ends 12 s
after the restart. The order and duration of the faults, the rate, the dimension and the 16 ID shards are reconstructed. A power loss drops unsynced
writes, `/dev/shm` and the connections.

The nine nodes and both recorders shared the cores; the 5 cores at times also ran compilers and simulations. The nine machines had 14.

| Schedule | Build | Cores | Requests/s | Acknowledged writes | Exact searches | Violations of promises 1 to 4 | Of promise 5 |
|---|---|---|---|---|---|---|---|
| `small-cells` | 758aeb60 | 5 | 800 | 137,686 | 185,490 | 0 | 34,756 |
| `small-cells` | 758aeb60 | 5 | 100 | 32,622 | 39,863 | 0 | 2,356 |
| `one-cell` | 92ed785e with [a fix of searches](healthy-search-fails-after-split.md) | 5 | 800 | 163,191 | 223,785 | 0 | 57,994 |
| `small-cells` | 9487f1b7 | 12 | 800 | 146,160 | 189,517 | 0 | **0** |
| `one-cell` | 9487f1b7 | 12 | 800 | 195,363 | 263,266 | 0 | **648** |

On 12 cores, the errors that the checker printed have the third cause below: a node lost power again 5 s after it had begun to listen, before the directory had a leader.

Each run ended healthy without aid. On 5 cores, every error came between a power loss of all nodes and the recovery from it. No fault of one
node caused an error in a cluster that had recovered.

| Cause | Evidence | Why it stays |
|---|---|---|
| No majority was running yet | A node needs about 8 s of CPU before it listens. The last one listened 17 to 35 s after the restart. | Start-up speed; see [jit-and-gc.md](jit-and-gc.md#start-up) |
| Cold nodes shed reads as `OVERLOADED` | It began when they listened, and was far rarer at the lower rate. | The same |
| The next fault came before a group's first commit | The errors say that the group waits for that node. | After all have rebooted, a group needs every voter once: [no rule can serve](live-majority-waits.md#what-remains) while a disk may be an old one. |

**Tests.** The simulator charges nothing for a start. There, searches of healthy cells succeed from 5 s after a reboot of all, beside waiting cells
(`PartitionedRequestTest.searchOfHealthyCellsSucceedsBesideWaitingCells`). `LiveMajorityTest.servesAfterOneFailsAndAnotherReboots` is the expected failure
of the third cause. Only the tool, which needs root, shows the first two.
