# Exports and large upserts failed over a slow link

**Found by** a model tester of 0.5.0. At 20 Mbit/s, `coppice export` received 117 MB of a 40 MB data set, wrote nothing and blamed the
ID shard. A Java upsert of 21 MB failed likewise.

**Cause.** Only a complete frame showed that a peer was alive, and pings wait behind a large frame. After 400 ms the call failed and was
repeated, which loaded the link further. The 4 s limit of an attempt did the same.

**Fix.** A session reports every 50 ms that an incomplete frame is arriving. For a reply, that counts as an answer to a ping. For a
request, the node sends an unsolicited ping reply, which 0.5.0's clients also accept. The limit of an attempt runs only while no such
frame is in transit. The caller's timeout stays, except that a page of an export in transit may take 60 s longer.

Watching the sender's own socket was rejected: the kernel buffers megabytes, and goes on doing so for a paused peer.

**Test.** `SlowLinkTest`. The export now takes 19 s and receives 41 MB; the upsert takes 11.5 s (one run each).

**Cost.** Up to 20 small replies per second on a connection whose input is backlogged. Uploads to nodes of 0.5.0 gain nothing.
