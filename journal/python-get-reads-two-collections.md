# One Python get read two collections

**Found by** a tester (a model). An alias switched during `get_points` with 10,000 ids. The matrix had 4,096 vectors of the old model and 5,904 of the new one. With different dimensions, NumPy raised `ValueError`.

**Cause.** The call sends one request per 4,096 ids to the alias, and the responses did not name their collection.

| Option | Decision |
|---|---|
| Send the first request alone, and the others to its collection, as writes do | Every large get would lose one round of its concurrency. |
| Repeat the call through the alias until its parts agree | Frequent switches could keep a long call from ever ending. |
| **Repeat it once, by the own name of one of the collections** | Chosen. Only if that one is deleted meanwhile does the call start again. |

The gateway names the collection in two headers. The other calls of several requests were checked: writes and deletes by filter already stay in one collection, and the searches of a matrix may use both.
Nodes of 0.7.0 send no such header, so their responses cannot be checked.

**Cost.** A get that overlaps a switch reads its points twice.

**Test.** `test_get_reads_one_collection`.
