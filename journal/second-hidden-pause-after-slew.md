# The pause detector missed a second hidden pause

**Found by** a model tester of 0.5.0. After one hidden pause and a slew back to the true time, a second pause gave stale reads to a
sender with an exact clock.

**Cause.** The detector kept each sender's highest lead for 10 minutes, and ignored leads below it and below zero.

**Fix.** `SenderClock` compares each request with the sender's highest lead in the previous second. A rise of 50 ms denies that
sender leases for at least 1.1 s. A lead from longer ago counts only if it is negative, so a sender that lags now reveals pauses too.

| Option | Finding |
|---|---|
| Let the highest lead decay by 5% | It misses [one future time](future-send-time-disables-pause-detection.md) |
| Keep suspending all of the node's leases, with a short memory | One delayed message of any rarely heard peer would suspend them |
| No lease for any request that is over 50 ms old | Overload would add ReadIndex rounds |

**Tests.** `ClockLeadTest`, `PauseTest.leadThatHasEndedHidesNoPause` and `senderWithAWrongClockRevealsAHiddenPause`.

**Cost.** A sender whose clock is over 50 ms ahead reads by ReadIndex for about 2 s after each idle second. A node keeps a record for
each address that has sent a request in the last 20 minutes.
