# Clock faults in the simulator, and the end of pause detection

**Problem.** The simulator's clocks differed in rate by at most 4%, which is what leases allowed, and only clients' monotonic clocks jumped. So it could
not find the stale reads that model testers kept finding with hidden pauses, and each of those got one more heuristic ([pauses](pauses.md)).

**Choice.** Each simulated process has a `SimulatedClock` that stops, runs at 0.01 to 100 times its rate, or jumps. Timers follow that clock, so a stopped
clock also stops elections and retries. Shifting only the reading, as earlier tests did, leaves the timers right and so hides half of the fault. A fault can hit a node
together with another node and its clients, which no comparison of clocks detects. Monotonic clocks never go back; the operating system promises that.

Random clock faults rarely meet a replica that is cut off, or a moving point. `CLOCK_FAULTS` therefore runs the scripts that provoke those, under
clock faults.

| Code | `CLOCK_FAULTS` | `StaleReadTest` |
|---|---|---|
| With leases and timed departures | 3 of 200 seeds fail: two wrong searches and one exception | 13 of 16 cases return the old point |
| Without | 0 of 600 | 0 |

The exception was a query loop that tried to send the internal `NoReply` to a peer after its owner thread had timed out. It now sends an error.

**Deleted.** `PauseDetector`, `SenderClock`, `SenderLag`, `ClockGains`, `ReplyClock`, the tracking of a connection's machine, and `--no-leases`.

**Upgrade.** A node of 0.6.0 uses no lease for a request without a send time, so it answers new nodes and clients through ReadIndex, at the rate of its
`--no-leases`. Sending the time would keep its speed and its known stale reads. It also detects its own hidden pauses from the time in replies, for its timed
departures and HTTP tokens, so replies keep the time below feature level 4.

**What still uses a clock.** The membership lease, which matters only when `recover` evicts nodes that it takes for stopped. The recovery scenarios have no
clock faults.
