# Fewer probes per wide query

## Problem

On lightly loaded nodes no two queries share a message, and a wide query spent a quarter to a half of its CPU time in system calls. Most of its messages were probes.

## Changes

| Change | Why it is safe |
|---|---|
| A replica asks the leader only if it has an unapplied entry, or if a recent probe of the cell has met a write. The other cells of a tick go to the fewest nodes, by a greedy set cover. | The rule accepts any majority, and hedges have always asked followers. `ProbeRound` is unchanged. If a follower is ahead, the read falls back to ReadIndex, and the cell prefers its leader for up to 10 s. |
| If over a third of an idle loop's queries need further cells, the home cell's probe follows its scan, and shares a message with theirs. | A probe must be sent after the request has arrived, and a later one only raises the target index. The scan is checked against all entries up to that index, as before. |

Neither changes the rule of [the model](quorum-read-model.md), so that was not run again. `SharedProbeTest` counts the messages, and searches on replicas that lack an acknowledged write.

## Results

Sixteen nodes and a client shared one JVM and three cores of a busy Zen 5 virtual machine, with AVX2, real sockets, no writes and no balancer. They held 300,000 `drives` points in clusters of 60 and 1,537 cells.
The queries were those that visit 60 to 180 cells: 94 on average, on 4.3 nodes. Up to 1,500 per second were offered, which about saturated the cores. Each answer was compared with the first one to its query.
The builds alternated twice, and the entries are the last five periods of 4 s of each run.

| | Before | Both changes |
|---|---|---|
| Probes per query | 7.6 to 7.8; 7.6 to 7.8 | 3.9 to 4.1; 4.0 to 4.4 |
| ms of CPU per query | 2.2 to 2.7; 1.9 to 2.3 | 1.8 to 2.0; 1.6 to 2.0 |

The changes were not measured apart, and the second did not yet require an idle loop. **The goals of 1 ms per query and 5 us per further cell are missed.**
The rest is flat. Sockets take about a fifth, the tests of bounds and routing a tenth each, and the periodic work for 290 replicas per node nearly a fifth.

## What failed

| Trial | Result |
|---|---|
| Only ignoring a striped leader | It seemed to give 7.4 instead of 11.5 probes. But the cluster had been restarted, and the old build then took 7.7 too. |
| No first round of the nearest four cells while 95% of the further cells are pruned | It should save a round trip. One pair of runs had 4.0 instead of 4.4 probes, on a machine too busy to compare times. Not kept. |
