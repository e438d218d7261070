# One write stored rows in two collections

**Found by** a model that checked the promises. 7 of 6,700 writes that overlapped a switch got 409 after some rows were in the old target, and their repetition stored all rows in the new one.
The requests of a large Java or Python call could also use both.

**Cause.** Each request resolved the name anew, and sessions belong to one collection.

**Fix.** The parts of a Java call share one route, which loses its fence at the first acknowledgment. A response names the target of an alias, and Python sends the rest of the call to that name.
Until the first acknowledgment it has one batch in flight. Naming the target is not enough if the response is lost, so the gateway first offers a dated retry to the name's former targets, whose fences refuse it unless it has begun there.

With six Python and HTTP writers on three nodes and a switch every 0.3 s, 32 of 2,520 calls reached two collections on 0.7.0, and none of 2,609 now. None failed in either run.

**Cost.** The first batch of a Python call through an alias runs alone. A dated retry takes one more round trip per former target that still exists, and needs its ID shards.

**What remains.** An undated retry is a new write in the new target; see [why](dual-write-through-alias-is-dropped.md).
A delete by filter has no identity, so a repetition is a new call. Python therefore raises `OUTCOME_UNKNOWN` if the target has changed since an attempt without a response.

**Test.** `WholeCallTest`, `test_alias_writes.py`.
