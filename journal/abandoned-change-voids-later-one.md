# An abandoned change of a name voided a later one

**Found by** two testers (models), independently. Python's `set_alias("tiles", "abandoned")` timed out, and `set_alias("tiles", "expected")` then returned normally. In 3 of 300 such pairs,
without any fault, the alias stood for `abandoned`. Deletions were voided in the same way.

**Cause.** A change takes [two requests](late-catalog-changes.md), and the first committed nothing. The abandoned change could commit between the two requests of the later one. That one then found its name bound anew,
and counted as having taken effect just before. This order is valid only if both callers waited at the same time.

| Option | Decision |
|---|---|
| Answer `OUTCOME_UNKNOWN` if the name has another target than the requested one | Safe, but it fails one of any two concurrent switches, and 1% of the pairs above |
| Apply the later change again | A retried deletion would reach a collection that was created again. Telling the two apart needs the id of every change in the record. |
| The first request commits a new version of the name's key | That makes the change itself stale, unless its caller echoes. The first `curl -X PUT` of an alias would need `-L`. |
| **The first request commits a version of a second key** | Chosen. An effect needs a start version that is at least this one. |

A first request can be late too. If another change has begun since its caller last proved that it waits, it gets the version from before its own commit. That permits an answer without an effect, such as a repeated `PUT`, and nothing else.
The creation of an unused name commits no start version, so that concurrent first creations need no redirect.

**Cost.** One more commit of the directory per change, and one more round trip for a blocking caller. Changes of one name that begin at the same time restart each other until one commits.

**Test.** `LateCatalogChangeTest.abandonedChangeDoesNotVoidALaterOne`; all five cases fail without the fix.
