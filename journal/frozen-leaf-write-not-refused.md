# The first write to a leaf of a stuck handoff was admitted

- **Found by:** A model tester.
- **Symptom:** A split's new cell lost its majority after the freeze. A write to a moving leaf 12 s later ended unknown, and applied after
  the outage.
- **Cause:** The donor has its majority and answered the probe. A node learned of a frozen leaf only when the donor rejected an intent,
  which cannot be aborted.
- **Fix:** A cell lists its read-only leaves in every answer to a probe or a write, and a write needs such an answer from after its arrival.
  A row for a listed leaf waits, while `ReadOnlyLeaves` asks the cell again. It is refused at its deadline, or once the node has seen the
  leaf read-only for 10 s.
- **Test:** `FrozenHandoffTest.firstWriteToAFrozenLeafIsRefused`. The other test of that class had relied on the bug to get an open intent
  for a frozen leaf; it now delays a write that was admitted before the freeze.
- **Cost:** During a freeze, rows wait before the ID shard's commit instead of after it. Added components in `QuorumProbe` and
  `CellWriteReply`; a cell that a node of 0.5.0 leads lists nothing.
