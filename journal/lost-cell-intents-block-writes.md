# The intents of a lost cell stopped writes to healthy cells

- **Found by:** A model tester, after [intents got a limit per node](large-delete-exhausts-heap.md).
- **Symptom:** A cell lost its majority as a delete of 16,000 ids at dimension 3,072 began. On 512 MiB heaps, every write to another cell
  then got 429 until the outage ended.
- **Cause:** A cell counts as available for 400 ms after its last answer. In that time its intents filled the write memory *W*. They can
  neither end nor be aborted, and a node at the limit started no write.
- **Fix:** Intents have a reserve of another *W*. While a node needs it, the node keeps at most *W*/16 of recent intents in flight, and opens
  none for a leaf that has one older than 400 ms (`IntentBacklog`). So a lost or slow cell cannot use the reserve up. Proposals now count
  fourfold against *W*, because several leaders that proposed *W*/4 each had exceeded it by 40%.
- **Rejected:** A quota per cell. Two lost nodes take many cells with them, and the quota would slow down a bulk load of one cell.
- **Tests:** `StuckIntentTest`; `IntentMemoryTest` shows that a slow cell stays out of the reserve.
- **Cost:** Intents may take 2 *W*, a quarter of the heap. Each further outage that begins under a bulk write while the first lasts takes
  about *W*/16 per leading node from the reserve. When it is empty, writes stop as before.
