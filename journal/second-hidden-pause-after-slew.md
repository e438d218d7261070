# The pause detector missed a second hidden pause

**Found by** a model tester of 0.5.0. After one hidden pause and a slew back to the true time, a second pause gave stale reads to a
sender with an exact clock.

**Cause.** The detector kept each sender's highest lead for 10 minutes, and ignored leads below it and below zero.

**Fix.** `SenderClock` compares each request with the sender's highest lead in the previous second. A rise of 50 ms denies that
sender leases for at least 1.1 s. A negative lead counts once it has been steady for three such windows, so a sender that lags now reveals pauses too.

| Option | Finding |
|---|---|
| Let the highest lead decay by 5% | It misses [one future time](future-send-time-disables-pause-detection.md) |
| Keep suspending all of the node's leases, with a short memory | One delayed message of any rarely heard peer would suspend them |
| No lease for a late request of an unknown sender, and any negative lead as the reference | Tried. Queues look the same, and the ReadIndex rounds kept `HotspotScaleOutTest` overloaded: 7,181 failed queries in its last second instead of 0. |

**A new sender that lags** looked like a queue, and got stale reads (`PauseTest.newSenderThatLagsGetsNoStaleRead`). Only the sender can tell
the two apart: a reply with a later time than its own clock proves a lag. Its requests then say so (`SenderLag`). The first one denies it leases
for 1.1 s, and until the lag is steady, so does each rise of 50 ms above its highest lead. An HTTP caller says nothing, so every new one is treated alike:
a lag that equals an earlier pause looks exact. Six variants of that rule for all senders failed `HotspotScaleOutTest`, whose queues reach 3 s.

**A clock that is set back** looked like a queue for 3 s. A Java client or node now compares its two clocks at each request, and reports a step
of over 10 ms to each peer until that has answered. The peer then treats it as a new sender that lags. An HTTP request that is over 50 ms later
than expected uses no lease.

A clock that falls back by exactly as much as the pause needed [a further fix](clock-step-conceals-pause.md).

**Tests.** `ClockLeadTest`, `PauseTest.leadThatHasEndedHidesNoPause`, `senderWhoseClockWasJustSetBackGetsNoStaleRead` and `senderWithAWrongClockRevealsAHiddenPause`.

**Cost.** A sender whose clock is over 50 ms ahead reads by ReadIndex for about 2 s after each idle second. A node keeps a record for
each sender that has sent a request in the last 20 minutes. A new HTTP caller reads by ReadIndex for 1.1 s.
