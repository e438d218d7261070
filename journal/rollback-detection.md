# Telling an old disk from a restart

## Problem

An audit of three real nodes lost acknowledged writes. Node C was cut off while W and X committed. X then restarted from an
old copy of its directory while W was paused. X waited 1.5 s for W, took C's answer as enough, and elected C. When W resumed it
found other entries at its committed indexes, and exited with "cannot truncate" at each start.

To C and X this looks like a crash of X at the time of the copy, after which promise 5 requires them to serve. No protocol
between them can do better; only evidence on X's own machine can. The options were compared by reasoning, except where a number is given.

| Option | Result |
|---|---|
| Every restart waits for all voters | One restart while a node is down stops the cluster |
| Wait longer for a peer that may only be slow | A pause can be of any length, and a crashed witness loses the same writes |
| More witnesses | Three nodes have no others. On five the schedule was already harmless |
| A marker outside the data directory | Containers lose it at each start, and a VM snapshot includes it |
| Inode number and birth time | Misses `cp -a` over the existing files. Not every file system has them or keeps them stable |
| A copy always rejoins as new | Moving all directories, or one `chown -R`, would erase the cluster |
| **The ctime, which no program can set** (chosen) | Sees every file-level restore that we could think of. `chown -R` is a false positive, which costs one start that waits for all peers |

## What each part adds

Each run creates an empty file and records its ctime in the WAL. A copy waits for all witnesses. The inserted bugs remove one
part each; the [simulation journal](simulation.md#inserted-bugs) has the seeds that they need.

| Part | Without it | Inserted bug |
|---|---|---|
| A copy waits for every witness | The audit's loss | `copied-files-not-recognized` |
| The newest WAL file's ctime must equal its mtime | `rsync -a` of a copy from the same run skips the unchanged marker | `replaced-wal-not-recognized` |
| The verdict and the WAL position persist until the check passes | A second start creates its own marker, and takes the copy for the original | `copy-forgotten-at-restart` |

A waiting node keeps fetching the map, so it stops waiting for a voter that its groups have replaced. A first version skipped the
check at position 0, and so trusted a copy made before the node had joined; `RollbackWitnessTest` has that case now.

A second audit moved a node to a copy, and later restarted it on the original, whose ctimes are intact. The lagging voter had
answered the copy's question, but the question carried no position. A copy now has every witness save a position that the original
lacks, in a second round: in the first, its own next start would still claim less. In that run the rolled-back node also failed
while applying the diverged log, so a halt does not always come first.

## What remains

A block-level snapshot has the right ctimes. Witnesses also save
positions only every 0.6 s; doing so before each acknowledgment would add an fsync to every write. Counting a copy's vote only in a
unanimous election would close that second gap, but needs a persistent flag and special quorums in every group, and was not built.

For these cases the conflict is contained. Throwing stopped all groups of the witness. If the entries were compacted the witness
did not even throw: it ignored the leader, or acknowledged entries that it did not have. Dropping the witness's replica would
make the loss silent, and neither history can be preferred, since both may hold acknowledged writes. So the group halts, durably.
A snapshot may legitimately contradict a deposed leader, so a conflict with compacted entries counts only if the leader has
committed its own entry. No group halted in 20,000 seeds of the Raft simulator.

## Leases after a suspend

`System.nanoTime` stops during a suspend, so a lease outlived its expiry. Advancing the clock by jumps of the wall clock would be
unsafe, because a leader would stop waiting for lease holders early. Nodes read `CLOCK_BOOTTIME` instead: 46 ns per call against
39 ns in a loop on one virtual CPU of an AMD EPYC. Passing a heap array cost 49 ns and 64 bytes of garbage, so the buffer is reused.
No real suspend was tested; `LinuxTest` compares the clock with `/proc/uptime`.

## A restore that only deletes files

One of 100,000 simulator seeds restored a copy that was taken just before the WAL started a new file. A restore that skips
unchanged files then only deleted the newer files, so no ctime revealed it, and acknowledged writes were lost. The range file's
ctime cannot serve as evidence, because each rename changes it. A file now gets a closing sync marker once its successor holds a
record, which costs one more `fdatasync` per 32 MB. The marker is not written at the roll itself: a copy could then hold the closed
file and an empty successor.
