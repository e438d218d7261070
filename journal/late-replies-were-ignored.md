# Refused writes were reported as unknown

**Found by** a tester (a model), [under excess writes](overloaded-writes-end-unknown.md).

**Cause.** A client repeats a call after 0.4 s of silence, and ignored the reply that came later, so no later refusal was certain.

**Fix.** `UnansweredAttempts` counts a write's attempts without a reply. A late reply counts as a timely one does: its ids are acknowledged, refused or unknown.

**Test.** `WriteOverloadTest.excessWritesAreRefusedDespiteAShortStallOfTheLeader`, in which the unknown writes fell from 154 to 1, and to 0 after unrelated changes.

**Cost.** A listener and a timer per unanswered attempt, until its deadline.

**Open.** A row that is in an uncommitted entry when the leader changes stays unknown, even if the next leader refuses it. That refusal is certain only if it is from a later term,
and replies do not have the term. That was the one write above; the test's seed no longer meets it.

## Failed attempt: a ping before an idle client's write

An idle client sends its write to a leader that may have stopped long before. A ping first made `LostShardWriteTest.firstWriteOfAnIdleClientIsRefusedWhileTheMajorityIsPaused` pass, but was not kept:

| The ping precedes a write after | Tests that then failed |
|---|---|
| 1 s without a reply of that node, or of any node | Two of `OverloadTest` and one of `HotspotScaleOutTest`; in the second form, one of `LateWriteTest` too |
| 5 s without a reply of any node | At least `OverloadTest.failsNoQueryInASmallOverload` |

Both rules of the first row gave the same numbers, so the pings probably only change the random history of those simulations. That was not shown with other seeds.
