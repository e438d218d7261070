# `chaos` copied a node's disk before the node had stopped

- **Found by:** CI, on a machine that lacked CPU time. `DiskFaultIT.oldCopyOfADiskCatchesUp` failed because a file vanished during the copy.
- **Cause:** `kill -s STOP` returns before the threads stop. One of them still renamed the file that records the synced position.
- **Fix:** The copy waits until the kernel shows every thread as stopped. Other pauses do not wait, since nothing depends on their exact start.
- **Test:** That test. It failed once without the fix; no test forces the race.
