# An acknowledged write through an alias did not reach its target

**Found by** a tester (a model), before the release. After a switch, a writer sent each change to the former collection by name and then to the alias, with one `client_id` and `sequence`.
The second write got 200 and changed nothing. Release 0.7.0 applies both.

**Cause.** To [keep an undated retry in one collection](write-reaches-two-collections.md), every write with an identity was first offered to the alias's former targets. A session there does not say
by which name its write came, so the write by name counted as the first attempt.

**Options.** Storing the name in the session needs a new log format, and leaves [the dependence on former targets](former-target-outage-blocks-alias-writes.md). It was not tried.

**Fix.** A write that does not say that it is a retry goes to the current target; the Java client's part of the mechanism is deleted. The gateway asks former targets only for a `dated-` client,
which must not use one sequence for two names, and only if the retry's first token is not valid for the current target.

**Cost.** As in 0.7.0, any other retry that followed a switch stored its rows in the new target too, until [sessions recorded the alias](undated-retry-follows-alias.md).

**Test.** `WholeCallTest.writeThroughAnAliasIsNoRetryOfAWriteToItsFormerTarget`, and the test of the same name in `test_alias_writes.py`.
