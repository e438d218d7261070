# Data that Coppice was not tuned on

**Problem.** The index and the routing tree were tuned on the same generated families on which their speed is reported.

A model that had not worked on either wrote two more families in `tools/holdout_data.py`. It had seen the one-line summaries of their classes, but not their algorithms, and it did not run
Coppice on the data. The first parameters that it chose were kept.

| Family | What the earlier families lack |
|---|---|
| `landcover` | Unit length, no negative components, and clusters that are simplices and share vertices |
| `revisits` | Integer components with tied distances, three levels of clusters, and offsets that all clusters share |

The only check was that an inverted index is fast on them, so that the comparison is not an easy one. `tools/peers.py` ran once on one core, with 200,000 points, seed 1 and 1,000 queries:

| Family | FAISS flat, queries/s | FAISS IVF at recall 0.999, queries/s | Lists probed, of 2,048 |
|---|---|---|---|
| `landcover` | 1,900 | 26,400 | 8 |
| `revisits` | 1,300 | 32,000 | 10 |
