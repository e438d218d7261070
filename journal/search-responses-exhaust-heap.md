# The responses of two kinds of search exhausted the heap

**Found by** a tester (a model). Each took one valid HTTP request.

| Request | Cause | Fix |
|---|---|---|
| 240 searches with `k` = 100 and payloads of 3,000 Chinese characters ended two nodes of three, with heaps of 512 MiB | The gateway reserved 3 bytes per character. The string took 2 and its UTF-8 3, which the binary format copied twice. | It reserves the string and its UTF-8 length. Every search response is encoded once, in chunks. |
| 10,000 searches with `profile`, of 1,000 cells each, ended a node with 1 GiB | Profiles and missing cells had no reservation | They are reserved like payloads, as each result arrives |

**Cost.** One more pass over each payload. A batch with large profiles gets 413 or 429.

**Test.** `SearchMemoryTest` compares the reservation with the encoded response.
