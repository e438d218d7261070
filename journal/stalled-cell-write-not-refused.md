# A cell whose majority had hung disks admitted a write

- **Found by:** A model tester.
- **Symptom:** The disks of an idle cell's two followers had been frozen for 20 s. Its first write ended unknown and applied later, and
  `status` listed the cell as `HEALTHY`.
- **Cause:** A probe is a read, which voters confirm without their disks. It failed only once a proposal of that cell was stuck. `status`
  counted every node that answers as a working voter.
- **Fix:** While a voter reports a stalled disk, a leader takes a probe or a client's write only if a majority answers and has working
  disks. `status` reports a group without such a majority as unavailable, and names the disks.
- **Test:** `LostCellWriteTest.firstWriteToACellWhoseMajorityHasStalledDisksIsRefused`.
- **Cost:** A cell whose majority needs over 5 s for a sync takes no write while that lasts. A node notices a hung disk only 5 s after it
  has tried to write, so a write that is the first to touch those disks still ends unknown.
