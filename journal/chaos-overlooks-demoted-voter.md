# `chaos` went on while a cell lacked a voter

**Found** by 60 minutes of `coppice chaos --seed 594943626` on 9487f1b7, with five nodes on five cores: 411 faults, 379,532 acknowledged writes and
525,196 exact searches. Promises 1 to 4 held. Promise 5 had 339 violations; those that the checker printed concern one cell in one round.

**Likely cause, from the logs.** A node was partly cut off for 6.6 s, long enough for a demotion, and the health said that the cell lacked a voter. 0.13 s after
the cut, `chaos` declared the cluster recovered and killed another voter. `ReadinessProbe` relies on each node's own view, and a node that was
cut off does not know of its demotion yet. The cell then [waited](returned-voter-cannot-restore-majority.md) for the killed voter, for 8.5 s.

**Fix.** The probe also requires that the directory lists the node as demoted in no group. A round therefore ends only with full redundancy,
as the checker assumes, and a promotion that takes over 90 s now fails the run. `cluster start` uses the same probe. `/readyz?cluster` already had this condition.

**Tests.** `ReadinessProbeTest`. The wait itself remains, with the expected failure
`LiveMajorityTest.servesAfterADemotedVoterReturnsInsteadOfAnActiveOne`.

**Cost.** A round lasts until the promotion.
