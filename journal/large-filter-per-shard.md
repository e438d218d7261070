# Counts with a long list failed, and reported a lost majority

Found by a tester (a model) of 0.7.0. On three idle nodes with 256 ID shards, four counts with 100,000 keywords all got "no majority of its replicas answered". Searches of another collection took up to 3.9 s meanwhile.

**Cause.** Each shard's request carried the whole condition: 256 times 3.7 MB, which event loops encoded and decoded. A count had no deadline on the node, and its client gave up each attempt after 4 s and started another.

**Options.** A timeout in the request would not stop the work of a caller that has disconnected, and each repeated attempt would start again. Counting in bounded ranges of ids would need the order of the ids, which takes 12 bytes of heap per row.

**Fix.** From feature level 5, a count or page is a `PolledScan`.
- A condition over 8 KiB gets a random id. A node that lacks it says so, and one request then carries it. The node keeps it, charged to its budget, until it has been unused for 3 s.
- After 1 s the node answers that the scan is pending, and the client asks again. A scan that nobody asks for within 2 s ends. The client gives up when no shard has finished within its timeout, and says so.
- A filter that takes over 10 ms starts again on a thread of lower priority, where it checks for cancellation after each millisecond.
- A page that must parse payloads does so in the order of the ids, and stops at its end.

Below that level, and for the deletes of a delete by filter, the copies of a condition in flight take at most 16 MiB. The scan of a client of 0.7.0 ends after 32 s, its longest attempt.

**Cost.** One more round trip per node for a large filter. Each request of a delete by filter still carries the condition.

**Tests.** `ExpensiveReadTest`, `FilterLimitsTest.pageParsesOnlyThePayloadsUpToItsEnd`, `cancelledCountEndsAfterAMillisecondOfWork`.
