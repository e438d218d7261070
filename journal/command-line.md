# Launcher, packaging and input files

## Rebuilding under running nodes
A JVM loads classes from its jar lazily, so a rebuild that overwrites the jar in place can crash a running node.

| Option | Result |
|---|---|
| A thin jar and `lib/` | Not built. Every module's jar would need the same protection, and the JVM opens each one only on first use. |
| The launcher runs a private copy of the jar | Not built. It needs a second staleness check, and can copy a jar that Maven is still writing. |
| One shaded jar, which the build unlinks first | Chosen. Running nodes keep the old inode. The jar has 28 MB, and `coppice --version` takes 0.64 s on 3 cores, the staleness check included. |

Two concurrent commands on an outdated checkout built once, because the staleness check runs under the lock.

## Identifying a node's process
A pid in `cluster.json` can be recycled, and a container without an init process keeps zombies, which
`ProcessHandle.isAlive` counts as alive. A recorded pid therefore counts only while its command line has that node's data
directory and address. The process start time was rejected: it is derived from the boot time, which moves when the clock is
set, and it does not exclude zombies.

## The incubator warning
No JVM option was found that hides `WARNING: Using incubator modules`. Filtering standard error would put a second process
behind every command. Instead, only the commands that scan vectors load the module.

## Text input is converted once
An import reads its input twice: to validate and sample, then to upload. The sample size also depends on the row count, which
a text file reveals only at its end. Parsing text three times was rejected in favor of one conversion to temporary `.npy`
files, after which all formats share one reader.

## CSV as people save it
Two CSV samples and one JSON Lines sample were rewritten in 105 variants (encodings, delimiters, blank rows, spreadsheet
errors and so on). Of these, 54 gave the expected points and 45 were rejected with a line number. The rest showed:

- Treating every line that starts with `#` as a comment silently dropped a row whose first cell was `#DIV/0!`, which shifted
  all later row-index ids. A comment now needs `#` and a space, as `numpy.savetxt` writes it.
- An empty or header-only file imported nothing and succeeded. It is now an error, since a failed export leaves such a file.
- Reordered columns give reordered components. That stays: component names have no meaning.

## An export must keep its ids
`import` without ids uses row indexes, so restoring `backup.npy` alone would silently renumber the points. Picking up any
sibling ids file would change the meaning of ordinary imports, and would not notice a missing one. The export therefore ends
with a trailer that marks it and has checksums of both files. The checksums also detect a crash between the two renames.

## Named columns
`--id-column` was ignored for every format but CSV, so `import items.jsonl --id-column sku` stored the rows under their indexes
and could overwrite other points. It now applies to JSON Lines and is an error for the binary formats. With `--vector-column`,
only a column named `id` is detected, since `owner_id` among arbitrary columns need not identify the row.

## Ports of concurrent test clusters
A free port is found by binding it, but the port of a killed node is free too. Fixed ranges per test process were rejected,
because `demo` and `chaos` choose ports in processes of their own. A process instead listens on a second port for each one that
it has chosen, which the kernel releases when the process exits.
