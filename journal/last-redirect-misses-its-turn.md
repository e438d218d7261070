# The last redirect of a contended write could miss its turn

**Found by** CI, on a machine that lacked CPU time. In `test_concurrent_writes_of_one_id_succeed`, one of 200 writes got 409.

**Cause.** A contended write needs three attempts, and had no more. A turn lasts 300 ms unless the caller's previous retry was slow, so one stall before the third attempt let a later write go first.
The failure left no trace, but the simulator reproduces that sequence.

**The first fix was wrong.** It kept the last turn for 3 s, and assumed that a third attempt always follows. None does if the second has stored some rows. A tester (a model) sent overlapping batches from eight callers:
their ids stayed reserved for requests that could not come, 217 and 255 writes ended in 30 s against 971 on 0.7.0, and other writers timed out. That fix is undone.

| Option | Decision |
|---|---|
| Reserve only if the shard has accepted no row | It does not know what other shards have stored. |
| Release the turns when the gateway answers 409 | It needs a further message, and a caller that gives up would still block its ids for 3 s. |
| **A fourth attempt** | Chosen. Alone it failed: the late attempt was refused at once, like a first one. It now waits for a new turn, which allows for its delay. The JDK's client follows four redirects, and urllib3 three; it then raises an error in place of the 409. |

**Tests.** `HttpTokenTest.callerThatStallsBeforeItsThirdAttemptSucceedsInTheFourth`, `WriteEndpointTest.staleTokenOfTheUrlIsRenewedThreeTimes`, `IdReservationsTest`.
