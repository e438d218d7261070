# A duplicate after two minutes undid a later write

**Found** by a model tester of 0.5.0: with over 20,000 clients, sequence 1 arrived again after 125 s and replaced sequence 2.

**Cause.** A full session table forgot clients after two minutes, and an unknown client may start at any sequence.

**Fix.** A write with a [fence](timed-out-write-overtakes-later-write.md) needs no session for its order. The sessions of HTTP callers
without a token always last 30 minutes. When they exceed 20,000 and their shard's part of a quarter of the write memory, the shard refuses
new such clients, instead of forgetting one.

Beyond 30 minutes, a request without a token is [one that no node can date](delayed-plain-write.md). Bounded memory cannot tell every
client id that it has seen from a new one.

**Test.** `SessionTableTest.clientThatReliesOnItsSequenceIsKeptFor30MinutesAndNewOnesAreRefused`.

**Cost.** Up to 64 MiB of further sessions per node, and 503 for new client ids without a token beyond that. A flag in the log and the
sessions, from feature level 3.
