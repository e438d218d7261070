# A log rewrite on a full disk demotes a current voter (open)

**Found** by a model tester, in 2 of 10 runs. Two of three disks were full, and only deletes ran. A rewrite of the log briefly took one node's free space below
24 MiB, so it was demoted in over 200 groups. The third node died before the promotions, and requests failed from then on.

No fix was tried. Two cases of `FullFollowerTest` showed it on 736a95c7. Their timing has changed since, so it has no test.
