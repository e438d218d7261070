# A duplicate after two minutes undid a later write

**Found** by a model tester of 0.5.0: with over 20,000 clients, sequence 1 arrived again after 125 s and replaced sequence 2.

**Cause.** A full session table forgot clients after two minutes, and an unknown client may start at any sequence.

**Fix.** A write with a [fence](timed-out-write-overtakes-later-write.md) needs no session for its order. The sessions of HTTP callers
without a token always last 30 minutes. When they exceed 20,000 and their shard's part of a quarter of the write memory, the shard refuses
new such clients, instead of forgetting one.

A model reviewer noticed that even a sole session expired after 30 minutes. Such a session now leaves its last sequence behind, in a table
of 65,536 divided by the shard count, at most 20,000. That limit is a count, so all replicas forget the same client. The requests themselves still
expire: a repeat of the last one is a new write, as 0.5.0 documents.

**What remains.** After 30 minutes, a request without a token is [one that no node can date](delayed-plain-write.md) if its client has left that
table too. Bounded memory cannot tell every client id that it has seen from a new one
(`earlierSequenceIsAbandonedAfterManyClientsHaveExpired`, expected to fail).

Checked by a model that did not write it. The argument holds for a client that has left the table. A filter that errs only towards refusing, such as
a Bloom filter, would turn the wrong answer into an error, but it can never drop an id. In the end it refuses every new `client_id` without a token, for good.
Only a stored record of every client ever seen avoids both, and that grows without bound.

The argument did not cover a client that had a token on every write that arrived, such as one whose first request is the delayed one. Its session left no
sequence, even in an empty table. It now does, in the room that clients without tokens leave. Only a request without a token is checked against that,
so a Java caller may still reuse a `WriteIdentity` after 30 minutes. A replica of 0.5.0 loads these entries as sessions, and drops them once they count as 30 minutes old.

**Tests.** `ExpiredSessionTest`, `SessionTableTest.clientThatReliesOnItsSequenceIsKeptFor30MinutesAndNewOnesAreRefused` and `earlierSequenceIsAbandonedAfter30Minutes`.

**Cost.** Up to 64 MiB of further sessions per node, and 503 for new client ids without a token beyond that. A flag in the log and the
sessions, from feature level 3. About 8 MB for the expired ones. A program that starts again at a lower sequence under the same
`client_id`, against the documented rules, now gets an error after 30 minutes too.
