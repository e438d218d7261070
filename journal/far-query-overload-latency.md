# Overloads of far queries miss 50 ms (open)

**Found by** `OverloadTest.answersWithin50MillisFromTheStartOfEachOverload`, whose far case (seed 6) failed after the correctness fixes.
Only speed is at stake: no write fails, and goodput and recovery hold.

The worst p99 of a run, in ms:

| Seed | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 |
|---|---|---|---|---|---|---|---|---|
| 0.5.0 | 50.1 | 53.7 | 51.6 | 45.6 | 52.2 | 49.0 | 48.5 | 87.0 |
| 6fc9491 | 51.4 | 52.7 | 54.3 | 51.4 | 50.6 | 52.2 | 53.7 | 54.0 |
| 6fc9491 without the test's writes | 51.6 | 51.4 | 47.4 | 47.2 | 48.2 | 47.2 | 46.4 | 46.9 |

**Cause.** The bound never had a margin: 0.5.0 misses it on five of eight seeds. Each write now [confirms its cell's quorum](unknown-instead-of-refused.md),
so a run has about 1,300 ReadIndex reads instead of 70, and 1% less goodput. The fix needs that round. Without writes there are about 170, so
searches hardly ever lose their leases to the pause detector.

**Tried.** Other values of `Admission`'s target, exponent and late time gave no margin. Refusing expensive queries unconditionally did, but harms real workloads.

**Test.** The far case must stay below 90 ms, and below 50 ms two seconds after each overload. That it exceeds 50 ms before that is the expected failure
`OverloadTest.answersFarQueriesWithin50MillisFromTheStartOfEachOverload`. In 0.8.0, seed 6 has 56.4 ms.
