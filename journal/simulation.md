# Whole-system simulation

## Problem

Tests of one module cannot show that Raft, handoffs, cross-cell writes and recovery are right
together. Fault tests on real processes reach few interleavings and cannot be replayed.

## Design

The production `Node` and `ClientCore` run on one thread with virtual time. Only `Scheduler`,
`Transport`, `Workers` and `Disk` are replaced, and every message passes through the real codec. The
seed selects the cluster (5 or 6 nodes, dimension 2 to 4, cells of 30 to 59 points, leases on or
off, random rebalancing operations) and a subset of the faults: kill, power loss of one node or all,
a crash before a disk operation, pause, partition (also one-way), connection reset, message loss and
delay, and at most one wiped or rolled-back disk.

Three clients send upserts, deletes, gets and searches on 200 ids through 25 s of faults. The
benchmark's oracle checks every answer, and the prefix of each partial answer that claims to be
exact. 15 s after the last fault has ended, every request must succeed.

```sh
mvn -q -pl simulation -am compile dependency:build-classpath -Dmdep.outputFile=target/classpath
java --add-modules jdk.incubator.vector --sun-misc-unsafe-memory-access=allow \
  -cp "simulation/target/classes:$(cat simulation/target/classpath)" \
  dev.coppice.simulation.SimulationRunner 0 400
```

The arguments are the first seed and the seed count. A count of 1 also prints the faults. A seed
replays only on the same commit.

## Does it detect bugs?

The first 400 seeds passed, which could also mean a weak checker. Three bugs were then inserted,
one at a time, and seeds 0 to 7 run on each:

| Inserted bug                               | Failed seeds | Symptom                    |
| ------------------------------------------ | ------------ | -------------------------- |
| A query ignores departures                 | 8 of 8       | A moving point is missing  |
| The WAL omits fsync                        | 7 of 8       | The WAL is damaged on boot |
| A replica reads without checking its lease | 4 of 8       | Stale and missing points   |

## What failed

- The first version crashed nodes only between tasks. A WAL write and its fsync are one task, so no
  WAL write was ever torn. A crash before a random disk operation closes that gap.
- The oracle compares every answer with every upsert, and took about 30% of the profile's samples.
  It now gets batches of 32 answers with only the writes that they may observe.

## Not covered

Sockets, TLS, HTTP, races between real threads, full or corrupt disks, drains, added nodes, exports
and load-based rebalancing under real load. Clocks drift by at most 0.05%. Each read is checked
against the writes, not against other reads, and a write with an unknown outcome stays a possible
state for the rest of the run.

## Results

With all faults, seeds 2000 to 2999 passed in about 6 minutes on 8 shared cores: 1.15 million exact
searches, 1.43 million gets, 4.15 million acknowledged point writes, 26,000 faults, 29,100 begun
handoffs and 92,553 installed snapshots. With rebalancing but no faults, no request failed in 16
seeds. The simulation has found no bug in the system so far.
