# A split waited for caches that had not been told to start

Found by a tester (a model), in the simulator.

**Symptom.** On be777b07, seed 9 of `LOST_SHARD` and of `LOST_ACTIVE_VOTER` ended with "the cluster does not converge". No answer was wrong.
In these seeds the planner starts a random operation every 367 ms, and the cache sets change at random, so the check needs a moment at which no operation is open.

**Cause.** The first guess was that such a cluster is never idle, and that the check is wrong. A trace of `LOST_SHARD` showed that no handoff was stuck, but that many took
just over 10 s. That is the timeout of `HandoffWarmUp`, which expired 18 times. The caches of a split's new cell start to copy when the donor's
`CacheNotice` says that the points are staged. The donor sent it once, and then waited until all caches of the *current* set were ready. A cache that joined the set later, or whose notice was lost, did not start.
The split of a hot cell then took 10 s longer, and the cache started only after it. 0.7.0 has the same code.

| Option | Result |
|---|---|
| Stop the changes of the cache sets during the check | Not tried. It would hide the delay. |
| Repeat the notice for each new version of the set | Not tried. It does not cover a lost notice. |
| Repeat the notice every 500 ms while a cache is unready | Chosen. The receivers already accept repeats, also those of 0.7.0. |

**Cost.** At most 20 more notices per cache and handoff. The donor sends four messages for each, and the caches pass them on.

**Test.** `CacheTest.cacheThatJoinsTheSetDuringTheWarmUpCopiesTheNewCell` fails without the repetition.

## A copy that had left the donor

With the repetition, both seeds pass on be777b07, and the timeout expires 3 times in `LOST_SHARD` and twice in `LOST_ACTIVE_VOTER`. The fix also changes the course of a seed, so the passes prove little.
In most of these cases all caches of the recipient were ready, so the donor was waiting for its own copies. `ReadinessPoll` asked each node until it accepted or did not answer.
A node that had left the donor's cache set or group meanwhile had no copy, and refused until the timeout. 0.7.0 has the same code.

The poll now drops a node to which the map no longer assigns the cell. That costs one lookup per probe. A new reply for "no copy" would have needed a feature level.
`CacheTest.splitDoesNotWaitForACacheThatHasLeftTheSetOfTheDonor` fails without the fix.

Two cases of `HandoffWarmUpTest` expected exactly one notice per cache. They now expect the exact number of repetitions.
