# Client connections used up the file descriptors

- **Found by:** A model tester of 0.5.0.
- **Symptom:** With a limit of 4,096 descriptors and 4,095 idle HTTP connections, a node halted at its next WAL rotation.
- **Cause:** Nothing related the connections to the limit, and storage treats a failed `open` as a failed disk.
- **Fix:** `DescriptorBudget` counts all sockets of the process, and reads the limit for each new one. In 32nds of the limit (at least 96
  descriptors each), it leaves free: 8 before idle HTTP connections are replaced, 6 for binary clients with a token, 4 for HTTP, 3 for any
  accepted connection and 2 for outbound ones. Without credentials, clients cannot be told from nodes.
- **Tests:** `TransportBudgetsTest.refusesConnectionsNearTheDescriptorLimitUntilOneCloses` and
  `HttpConnectionTest.replacesIdleConnectionsWhenFileDescriptorsAreScarce`.
- **Cost:** Below a limit of about 5,500, a node keeps fewer than 4,096 idle HTTP connections.
