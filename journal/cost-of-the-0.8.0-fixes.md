# What the fixes of 0.8.0 cost

0.7.0 and 6a404e67 ran alternately, three times each, on a quiet machine with 32 cores:

```sh
tools/query_benchmark.py --data-dir DIRECTORY --data="--family=drives --count=300000" \
  --nodes 4 --cores-per-node 2 --client-cores 8 --max-rate 30000 --duration 8 --steps hotspot
```

That is 21,000 queries/s with writes: one uniform phase and two hotspots. No request failed, and no checked answer was wrong.

| | 0.7.0 | 6a404e67 |
|---|---|---|
| Server CPU per query, mean of the phases, µs | 300, 305, 297 | 296, 279, 290 |
| Highest query p99 of a phase, ms | 24, 27, 10 | 24, 10, 12 |
| Highest write p99 of a phase, ms | 69, 89, 44 | 93, 43, 50 |

No cost shows. The run is short, has a fixed rate, and so says nothing about the highest rate. It has no filters, gets or scrolls, whose paths changed most.

The same command measured the later fixes, among them the witnesses of commits and the removal of the code for 0.6.0. Again no request failed, no checked answer was wrong, and no cost shows.

| | fc70bfbf | 2d4f467b |
|---|---|---|
| Server CPU per query, mean of the phases, µs | 293, 284, 273 | 277, 275, 290 |
| Highest query p99 of a phase, ms | 29, 13, 9 | 10, 11, 11 |
| Highest write p99 of a phase, ms | 95, 63, 58 | 55, 61, 58 |

`SearcherAllocationTest` found one cost that no benchmark would: a search without a limit created its own `WorkMeter`. A searcher now keeps one.
