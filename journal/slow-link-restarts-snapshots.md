# Behind a slow link, snapshot downloads restarted from zero

Found by a model tester of 0.5.0. At 40 Mbit/s a returning node received 735 MB for 92 MB of finished copies.

**Cause.** Each download requested 12 MiB ahead. One whose chunks queued behind those of the others for 4 s counted as stalled.

**Fix.** All downloads of a node together request ahead as many chunks as arrived in the last second (8 to 64), so the queue follows the link's
rate. A download stalls only if its source sends no chunk for any download. It also renews its session
([slow-disk-restarts-snapshot.md](slow-disk-restarts-snapshot.md)), and logs why it failed.

**Test.** `CatchUpTest.noDownloadRestartsBehindASlowLink`.

**Cost.** A first copy needs two more round trips to reach its full window. A chunk of 512 KiB must still arrive within about 3 s per source.
A download that fails for another reason starts again from zero.
