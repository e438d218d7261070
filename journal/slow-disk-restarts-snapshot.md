# A node that needed over 8 s to sync a segment never finished its snapshot

Found by a model tester of 0.5.0. At 15 MB/s, a node received and deleted a segment of 221 MB again and again.

**Cause.** During the sync the download sent no request, so the source expired its session.

**Fix.** A download renews its session every 2 s with a request for the empty range at the end of a file, which 0.5.0 understands too.

**Test.** `CatchUpTest.downloadOutlastsASyncThatExceedsTheIdleTimeout`.

**Cost.** A receiver whose disk hangs keeps its sessions, and so the source's files, for 5 minutes; then it stops renewing.
