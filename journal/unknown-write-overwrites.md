# An unknown write undid another client's delete

**Found** by a model tester of 0.5.0: the network delayed an upsert with `client_id` until another client's delete was acknowledged.

**Cause.** Sequences order only the writes of one client.

**Fix, tests and cost.** The Java and Python clients, and HTTP callers that send `Coppice-Write-Token`, are
[fenced](timed-out-write-overtakes-later-write.md). For a request without the token [no fix exists](delayed-plain-write.md).

Checked by a model that did not write it: the argument holds, because `client_id` and `sequence` are the same in both of its runs.
