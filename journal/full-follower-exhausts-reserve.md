# A full follower used up its whole reserve

**Found** by a model tester, with three nodes, dimension 256 and `--max-cell-size 3000`. Upserts filled two disks, and heavy deletes
followed. One follower fell to 0 free bytes, and its log stalled until space was added.

**Causes.** The [log is freed](full-disk-stops-checkpoints.md) by replacing its files, oldest first, but the obsolete records are in the newest.

- That began at a fixed amount of obsolete log, and took two ticks per file, while writes used the same space. Once a file's checkpoints did not fit, they never would.
- Above half of the write memory, a full write buffer got no checkpoint, so its file was never replaced.

**Fix.** The node estimates the peak space that replacing all files needs. When less than 8 MiB remain beyond it and a margin, new commands wait and the files
are replaced without a pause. A full buffer always gets its checkpoint.

**Test.** `FullFollowerTest`.

**Cost.** On a full disk, writes wait during each replacement, at most 2 s per file, and the log is rewritten more often.

**Remaining.** A disk that is already short of that space when it fills is the [open case](full-disk-stops-checkpoints.md). Near 24 MiB one
full voter can be demoted while the other takes upserts; its groups then [need both other nodes](full-disks-refuse-deletes.md).

**Open.** In one of five runs with the fix, a follower reached 0 bytes before any delete, under upserts with a handoff in progress. One of 16 simulated
runs did too. There, insertions that were proposed before the leaders had the notice took it below the limit for deletes, and below what a rewrite
needs. Entries without insertions and the new groups of splits, which no restriction stops, took the rest. Whether the real run had the same cause
is unknown. `FullDiskHandoffTest` is expected to fail: it drops the notices, so that a handoff's rows take the space for deletes.
