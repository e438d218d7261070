# A log rewrite on a full disk demoted a current voter

**Found** by a model tester, in 2 of 10 runs. Two of three disks were full, and only deletes ran. A rewrite of the log briefly took one node's free space below
24 MiB, so it was demoted in over 200 groups. The third node died before the promotions, and requests failed from then on.

**Cause.** A rewrite stores checkpoints before it deletes the files that they replace, and the node announces a restriction in between. Leaders
demoted any restricted voter, although it could store all that their groups wrote.

**Fix.** A voter that still takes deletes is demoted only if its group has had an insertion in the last 5 s, or if it has lacked a committed
entry for 5 s (`FullVoterCheck`). The first insertion starts the demotion at once. A voter that takes no writes is demoted as before.

**Tests.** `LogRewriteTest`. `FullFollowerTest` passed only if its last rewrite ended early enough: two of its six cases failed once
[demotions took one more sync](demotion-that-cannot-commit.md), and pass unchanged with this fix.

**Cost.** A full voter spends its reserve on the upserts that reach a quiet group during the two syncs of its demotion.

**Remaining.** While upserts run, a rewrite still gets the voter demoted until it has space and has caught up.
