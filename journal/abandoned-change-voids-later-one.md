# An abandoned change of a name voided a later one

**Found by** two testers (models), independently. Python's `set_alias("tiles", "abandoned")` timed out, and `set_alias("tiles", "expected")` then returned normally. In 3 of 300 such pairs,
without any fault, the alias stood for `abandoned`. Deletions were voided in the same way.

**Cause.** A change takes [two requests](late-catalog-changes.md), and the first committed nothing. The abandoned change could commit between the two requests of the later one. That one then found its name bound anew,
and counted as having taken effect just before. This order is valid only if both callers waited at the same time.

| Option | Decision |
|---|---|
| Answer `OUTCOME_UNKNOWN` if the name has another target than the requested one | Safe, but it fails one of any two concurrent switches, and 1% of the pairs above |
| Apply the later change again | A retried deletion would reach a collection that was created again. It must first know that it has had no effect. |
| The first request commits a new version of the name's key | That makes the change itself stale, unless its caller echoes. The first `curl -X PUT` of an alias would need `-L`. |
| The first request commits a version of a second key, which earlier changes must echo | Built, and undone; see below |
| **Each effect commits a version of a key for its result** | Chosen |

**Fix.** A change is finished only if an equal one has taken effect since its start. Whatever followed that one has echoed a later version, so its caller was waiting. Otherwise the change has certainly had no effect, and applies after a new echo.
The sketch can only overstate a version. That needs other changes, since the start, in all three buckets of the key: about 2 in a million after 1,000 keys have changed, and only if the name has changed too.

**The first fix was wrong.** A tester (a model) found four failures, all because every first request cancelled the changes in progress. With 16 simultaneous callers of `curl -L`, 41 of 160 equal switches got 409. With syncs of 50 ms, 28 of 32 Python callers failed after 30 s.
Two equal asynchronous Java changes both failed. And with syncs of 1.7 s, no first request was answered in time.

**Across a repair.** Another tester (a model) repeated the later change after `recover` had rebuilt the directory, whose sketch is then empty. Any change of the name counted as its own again.
Such a request now succeeds only if the name has the requested state. Otherwise its outcome is unknown, since applying it could repeat a deletion.

**Cost.** Concurrent changes of one name with different results now apply one after another, where all but one were dropped. Each can need one redirect per other result, so with eight different targets at once, 35 of 80 calls of `curl -L` got 409. The clients repeat by themselves.

**Tests.** `LateCatalogChangeTest.abandonedChangeDoesNotVoidALaterOne`; all five cases fail without the fix. `.concurrentEqualChangesNeedNoFurtherEcho` guards against the first fix.
