# One future `Coppice-Time` disabled pause detection

**Found by** a model tester of 0.5.0. After one request that was 60 s ahead, a hidden pause gave stale reads to that address.

The cause, fix and cost are those of [the second hidden pause](second-hidden-pause-after-slew.md). In addition, a request that falls
over 50 ms behind a positive lead uses no lease, because the fall could conceal a pause.

**Test.** `ClockLeadTest.futureSendTimeHidesNoPause`.
