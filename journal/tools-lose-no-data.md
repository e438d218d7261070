# Commands lose data only on request

**Problem.** A model tester who used 0.6.0 as a new user found four losses, each with exit code 0. `bench` overwrote a cluster in use. `import` took
`drive_id` for the id, so that a drive became one point. It dropped every other column, and stored `z,y,x` as it came. A second model then tried each
command and format, and found more of the same kinds: the index of a second data frame replaced the points of the first, a float id column in Parquet and a
pandas range index were dropped, 1700000001 became 1700000000, `export` and `--report` replaced any file, and `workload` replaced the manifest of a backup.

## Columns

Earlier fixes searched for values that [could be ids](hdf5-ids-ignored.md), and each tester found a type that the search missed. Now every column, key,
dataset or array is the ids, a part of the vectors, or ignored on request. That needs no look at types or values, so the search is gone.

| Question | Decision | Alternative, and why not |
|---|---|---|
| Do `--id-column` and `--vector-column` imply that the rest may go? | No | Those who name both columns have the widest tables, and may expect them to be stored. |
| Is a column `id` with repeated values refused? | No; the summary counts distinct ids | A log of updates is valid input, and the manual promises that the last row wins. |
| ann-benchmarks' `test`, `neighbors`, `distances`; an unnamed index beside ids | Ignored, and named in the summary | They are not data of a point. A refusal would teach users to pass `--ignore-other-columns` always. |
| `--ignore-other-columns` without ids | Refused | Any of those columns could be the ids. |
| What does a refusal suggest for a file without ids? | `--ignore-columns` | `--row-ids`, as before, also turns off the check against overwriting. |
| Sort `z,y,x` without asking? | No | Earlier imports kept the file's order, so the cluster would mix both. |
| Refuse every rounded component? | Only integers | Nearly all float64 input is rounded, and its users know that. |

## Counting ids

A hash set needs 8 bytes of heap per row or more, and a sketch cannot prove that no id repeats. `IdCounts` first tests whether the ids ascend, at 1 ns per id. If not, it sorts
runs of 2^20 ids into a temporary file and merges them: 200 million ids took 135 ns each, with `-Xmx64m`. A billion rows were not tried.

Seconds to import files with shuffled ids into one new node of 0.6.0, alternately, on four cores of a busy machine:

| File | 0.6.0 | Now | Reading alone, CPU of its thread: 0.6.0 | Now |
|---|---|---|---|---|
| `.npz`, 2,000,000 x 4 | 28.3, 37.5, 29.4 | 33.6, 30.8, 25.4 | | |
| CSV, 200,000 x 64 | 18.7, 17.1, 18.1 | 18.9, 21.6, 17.2 | 6.6, 5.0, 5.6 | 5.8, 5.7, 5.7 |
| JSON Lines, the same | 15.7, 13.5, 20.3 | 13.6, 16.0, 20.1 | 6.2, 4.5, 5.4 | 5.4, 4.8, 5.3 |
| Parquet, the same | 15.6, 12.6, 16.2 | 12.7, 11.9, 18.1 | 1.5, 1.4, 1.0 | 1.8, 1.7, 1.3 |

Only the 0.3 s for reading Parquet stands out from the noise. A file with a data frame's index also costs one get per row, if the cluster is not empty.

## bench

| Option | Outcome |
|---|---|
| Refuse any cluster with points | A repeat would need `--overwrite`, and so would each generator but the fastest. Scripts would always pass it. |
| Compare the point count with the base | The count lags, and equal counts prove nothing. |
| Store a marker point | Searches would find it, and it stays when the cluster gets real data. |
| Compare each stored id and vector with the workload | Chosen. It needs no state and no agreement among generators. |

If 40 generators each read the whole cluster while the others fill it, the check would cost more than the load. So each reads the ID shards that it writes to,
which protects every point, and a sample of the others, so that it adds nothing to a cluster that another generator refuses. With over 100,000 points of the workload and a few
others, some generators can still load. Points that equal the base count as the workload's own, whoever stored them.

`chaos record` already refused other points, and `demo`, `chaos` and the scripts that write start their own clusters.

## Still open

A text file that is cut after a row, float ids that were rounded before they were saved, and [a header of ordinary numbers](csv-header-of-decimal-numbers.md) are valid files.
An export to a file replaces an earlier export even if that is from another cluster, since the file names none.

**Tests.** `InputLossTest`, `IdCountsTest`, `PythonFilesTest`, `ForeignPointCheckTest`, `WorkloadDirectoryTest` and `DataLossIT`.
