# Testing the rolling upgrade from 0.6.0

**Problem.** The simulator runs one release, so nothing tested real nodes of 0.6.0 beside the new ones. `tools/rolling_change.py` had one Java recorder of the new release, and
Python requests whose answers nothing checked.

**Design.** Java and Python clients of both releases write and read the same ids, and one checker reads all four histories. The Python client returns rounded square roots, which
the checker cannot compare. The recorder therefore replaces each by the squared distance of a written vector of that id with the same root, if there is one.

**Killing and pausing are not enough.** A killed leader answers nothing, and a paused one sees that its lease has expired. So the tool can also cut a node off from the other nodes
while clients reach it. To show that this finds stale answers, a build without the wait for the leases of 0.6.0 ran through 25 such cuts of 1.5 s, in a script that became
`--fault isolate`. The checker found 22 wrong searches among 79,369.

**Runs.** Each had three nodes with TLS, on a development build of 0.7.0. The nodes and four recorders shared four cores with unrelated builds and tests, which took 30 to 50%
of them in the three runs that measured it. No run had a wrong or stale answer. Four had failed requests.

| Build | `--cpu-capacity` | `--churn` | Faults | `--rate` | Requests | Failed reads, writes | When |
|---|---|---|---|---|---|---|---|
| 4873898e | 1 | No | Kill, pause | 200 | 150,281 | 0, 0 | |
| 2c24b2c3 | 2 | Yes | Kill, pause | 200 | 191,567 | 0, 0 | |
| 9e0eaa7c | 1 | Yes | Also isolate | 200 | 302,111 | 61, 4 | For 5 to 10 s when the second node stopped. The median latency was 50 to 100 ms before that. |
| 744ed670 | 1 | Yes | Also isolate | 200 | 312,653 | 3,707, 297 | From 10 s before the first node stopped until 15 s after, while it was still starting. Only 0.6.0 served. |
| 45931e00 | 1 | Yes | Also isolate | 100 | 177,363 | 2,099, 248 | For 25 s after the last node started, while the test got 13 to 29% of its cores. The upgrade took effect in that time. |
| a0d5c75b | 2 | Yes | Also isolate | 100 | 115,933 | 76, 0 | In the first seconds of load, on nodes of 0.6.0, and only for the new Java client |

No request failed during an injected fault. Each period of failures began with cold processes on saturated cores, so overload is the likely cause. That is not proved for the third and
fifth run: they need a repetition on idle cores. The rate was halved after the fourth run, because it had overloaded the cluster before any upgrade.

## From 0.7.0 on idle cores

One run upgraded 0.7.0 to c0ce24c9 at the default `--rate` of 200, with `--churn`, `--cpu-capacity=2` and all three faults, on four otherwise idle cores.
None of 225,112 requests failed or was wrong, and the slowest took 3.3 s. The runs from 0.6.0 were not repeated, since 0.8.0 refuses its nodes.
