# An outage of an alias's former target stopped writes to its current one

**Found by** a tester (a model), before the release. On eight nodes, the former target's ID shard lost its majority, and each write with a `client_id` through the alias got 503.

**Cause.** Every such write might have been a retry, so each former target had to refuse it first.

**Fix.** [A first attempt no longer asks former targets](dual-write-through-alias-is-dropped.md), nor does a retry whose first token is valid for the current target.

**Cost.** A retry of a `dated-` client still needs them if its first token is from before the switch, or from a node that no longer answers. Its first attempt may have begun there.

**Test.** The tests of the linked entry fail if such a write asks a former target. None stops a shard.
