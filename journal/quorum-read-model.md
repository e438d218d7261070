# A model of the confirmation of scans

**Problem.** The rule of the probes had been model-checked before it was built, without handoffs, intact disks or erased voters. The code then added two things: a scan
that runs during its round, and a follower that takes the leader's answer as a commit index. A model reviewer that wrote none of the code extended the
[Spin model](../models/quorum-read.pml) to all of these, and compared it with the code.

| Option | Assessment |
|---|---|
| Add reads to [the model of the restart rule](intact-disk.pml) | It has separate votes and repeated terms, but its searches already need hash compaction. Not tried. |
| Add run fences and the whole quorum rule to the model of reads (chosen) | Elections stay atomic, so the two models rely on each other. Every search is exhaustive. |

Two reductions keep it small. A query arrives just before its round starts, because an earlier one requires less. And the view of an overlapping scan is no
state: the end of a round checks every committed index as a possible view.

## Results

`models/check` runs nine searches without a violation and 17 mutants that fail, in 2.3 CPU-minutes. These larger ones ran once, with Spin 6.5.2, and found no violation either.
They have three nodes, which are all voters, unless the last column differs.

| Terms | Entries | Changes | Restarts | Million states | Other |
|---|---|---|---|---|---|
| 3 | 3 | 0 | 0 | 1.2 | |
| 2 | 3 | 2 | 0 | 0.9 | |
| 1 | 3 | 2 | 0 | 0.6 | A fourth node |
| 2 | 3 | 0 | 1 | 12.4 | Any kind of disk |
| 2 | 2 | 0 | 2 | 8.8 | Any kinds of disk |
| 2 | 2 | 1 | 2 | 0.7 | One voter is demoted at the start; intact and copied disks |
| 3 | 3 | 2 | 0 | 4.6 | One voter is demoted at the start; one node is erased |
| 2 | 4 | 0 | 0 | 3.8 | A handoff |

No search combines a handoff with a restart or a change of voters.

**Two mutants passed at first.** `IGNORED_VERSION` needs a write after two changes, and so three entries. `FOREIGN_COMMIT` passed with three voters, because an entry that
a leader and the reader both hold is on a majority. It fails once the reader is a learner.

`INTACT_ANSWER` shows why an intact voter counts in a commit but not in a round. A leader checks the claim against the fences in its log, and the reader may be the one that lacks the fence.

## What the model leaves to the code

These were checked by reading:

- A replica stores its probe state within its flush, and Raft messages leave only in a later task. So no peer learns of a term or a commit that a query loop could still deny.
- A view is published before any callback reaches a query loop. A snapshot replaces the published cell, and outdates every view of the old one.
- Below feature level 4 no node probes. A new leader takes no role for 1.1 s, which also holds back the steps of a handoff that 0.6.0 delayed for its lease holders.

The reading found one defect, outside the model: probes bypassed the check for [a second instance of a node](memory-snapshot-restores-sync-position.md#a-snapshot-or-clone-of-a-running-node).
