# A node with other credentials at a lost node's address blocked `recover`

**Found** by a tester (a model). `recover` refused to evict a lost node, because a node of another cluster, with its own CA, had its address.

**Cause.** The check for paused nodes took every listener without a reply as one, also after a failed TLS handshake.

**Options.** Ignoring every refused handshake would evict a running node whose certificate has expired, or that refuses the command's token. An override per
address would be a new option for a case that the handshake can decide.

**Fix.** A connection records that its peer cannot be a node of this cluster: its certificate has an unknown CA, it differs in the use of TLS, or it answers in another protocol.
Only such a peer no longer counts as running.

**Cost.** A running node whose CA the caller does not trust is not detected, like one behind a partition. A foreign program that accepts connections and stays silent still blocks the run.

**Test.** `ForeignPeerTest`. It has no case with an expired certificate.
