# A proof of an intact disk that survives a reboot

**Problem.** Node C restarts in an orderly way, and B crashes meanwhile. If C returned in a new container or after a reboot, it had lost its proof in `/dev/shm`,
and the cells that both held waited for B or for `coppice recover`. On six nodes that failed 41% of the queries. With containers, every step of a rolling restart had this window.

A and C cannot tell that from this schedule: a copy of C's stopped disk runs, commits with B while A is cut off, and stops; then the original starts. If the stopped disk
may go on with either A or B, something outside the group must let it do so only once.

| Option | Assessment |
|---|---|
| The other voters keep the proof | Unsafe, by that schedule: A does not know that B has accepted it. |
| Demote C as it stops | The group then needs both A and B, which is the same wait. |
| A file on a volume of the host | Helps containers, but no reboot, and is one more thing to configure. |
| **The directory issues a ticket, and accepts it once** | Its five voters survive the loss of both C and B. |

## What the design needs

| Clause | Without it |
|---|---|
| The stop voids the proof in `/dev/shm` | The original counts by `/dev/shm`, and a copy by the ticket. The model finds two leaders of one term. |
| One run redeems the ticket | The same, with two copies |
| The directory draws the ticket | A delayed duplicate of the request could issue a redeemed ticket again. |
| The file has the last sync position | A copy that was made file by file could have the ticket and an older log. |
| The directory's replica keeps its proof in `/dev/shm` | After a stop of all nodes, the directory would need a ticket that only it can accept. |
| The replicas are silent until the redemption, for at most 5 s | The leader of an idle group does not know that B is dead. It would fence C, and the ticket would come too late. |

**The price:** a node that restarts on the same machine now needs the directory to be intact. That matters only if the directory has lost its majority and one of the node's
groups lacks a voter too. A node takes no ticket if the directory is already short of a voter, or has fewer than five.

## Model

[intact-disk.pml](intact-disk.pml) with `HAS_TICKETS=1` adds one stop with a ticket, a restore of exactly that disk, and a redemption at any later time by any run whose disk descends from it.
The directory is one atomic variable. All searches have three voters, and use hash compaction.

| Terms, entries | Restarts | Other | Million states | Result |
|---|---|---|---|---|
| 2, 2 | 2 | `RULE=REPEATED_TICKET`; `RULE=TICKET_AND_TMPFS` | 5 each | Violation, as expected |
| 2, 2 | 2 | | 18 | No violation |
| 2, 2 | 2 | Membership changes | 56 | No violation |
| 2, 2 | 2 | Requested fences | 30 | No violation |
| 2, 2 | 3 | | 114 | None until the limit of 4 GB |
| 3, 2 | 2 | | 114 | The same |
| 2, 3 | 2 | | 76 | None until it was stopped |

`StopTicketTest` has the schedules of the two mutants, and the scenario `STOP_TICKETS` mixes such stops with restores and moves.
