# A full follower can use up its whole reserve (open)

**Found** by a model tester, in 2 of 3 runs of three nodes with dimension 256 and `--max-cell-size 3000`. Upserts filled two disks, and heavy deletes
followed. One follower fell to 0 free bytes, and its log stalled until space was added. Deletes and reads went on through the other two.

**Probable cause**, from reading. The [log is freed](full-disk-stops-checkpoints.md) by rewriting its oldest file, while deletes use the same space. An
active voter also stores deletes from the part of the reserve that is meant for elections.

No fix was tried, and it has no test of its own.
