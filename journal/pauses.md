# Pauses that ended in a wrong answer
Two caveats of 0.3.0 came from a node that resumes without knowing how long it was away.

## A write that waited in a socket
An HTTP write without `client_id` sat in the socket of a stopped process, its sender timed out and wrote again elsewhere, and the
resumed node applied the old write last. A write in a paused relay did the same to another client's write.

| Option | Finding |
|---|---|
| Drop a request whose connection is closed | A half-close looks the same and must be answered; a proxy may keep the connection open |
| An absolute deadline in each write | Plain HTTP clients send none, and a slow clock would have all its writes refused |
| Count the timeout from the start of the pause | It misses a sender whose timeout is shorter than the node's 10 s |
| Refuse the writes that are read within 1.1 s after a pause of over 1 s (chosen) | It needs no clock of the sender. The Java client repeats the write. HTTP writes with `client_id` pass, because their sequence orders them. |

The cost is 1.1 s of refused writes on a node whose event loop has stalled for over a second. A delay in the network remains
invisible; only `client_id` covers it.

## A pause that the monotonic clock misses
A lease then outlives its holder's absence. Each request now carries its sender's wall-clock time.

| Option | Finding |
|---|---|
| Move the node's clock forward by the detected pause | Unsafe: after a false alarm a leader would stop waiting for leases too early |
| ReadIndex for each request from a sender that is ahead | A flag through the whole query path, and a lasting cost for a machine with a fast clock |
| One high-water mark for all senders | The fastest clock hides pauses from all others |
| Suspend the node's leases for 1.1 s when a machine's lead grows by 50 ms (chosen) | A fast clock costs 1.1 s of ReadIndex per node every 10 minutes |

50 ms is below the 62 ms by which a leader outwaits a lease, which leaves 12 ms for a sender's lag. A queue only makes a request look
older, so overload raises no alarm: the hotspot simulation raised none in 6 seeds.

With the detector disabled, `PauseTest` gets the stale read, with and without a corrected wall clock, and the overwritten point.
