# A section table in segment files

## Problem

Every offset in a segment of version 4 followed from the row count, and one class knew them all. Payload columns, bounds between parts and
other codes would each have needed a new version, and a new branch in the same reader and writer.

## Options

| Option | Why it was or was not chosen |
|---|---|
| A new version per addition | Versions are ordered, so data that only speeds up a scan would be as mandatory as a payload. |
| A second file per addition | Manifests, snapshots, purges and reference counts all assume one file per segment. |
| A table after the header | It moves the vectors, so versions 4 and 5 would share no offset. |
| **A table at the end** | The first four sections keep their offsets. An old file is a new one whose table follows from its header. |

Sections have no gaps, so an entry holds a size and no offset, and two sections cannot overlap. The table adds 16 bytes per section.

## When version 5 is written

Snapshots carry whole files, and a node may go back to 0.6.0 until feature level 4 is enabled. A node of 0.6.0 takes an unknown version
for damage, and drops the replica. Three ways avoid that:

| Option | Cost |
|---|---|
| Convert a file when it is sent | It does not help a node that goes back with its own files. |
| Hide the table where 0.6.0 ignores it, after the last part | 0.6.0 would then also ignore a required section, such as payloads. |
| **Write version 4 until the level is enabled** | One flag, which a task reads when it is created, and a few lines in the writer |

The level never falls, so a task that was created earlier can only err toward the old version. On 950 rows with three kinds of part, the
version 4 output was identical to that of 0.6.0, byte for byte.

An unknown required section is reported as damage, like an unknown version. No supported order of upgrades reaches that case, because a node
refuses to start below its cluster's level.

## Damage

The file's checksum covers the table, which is read once, on opening. The checksums of rows, blocks and id lines are unchanged. The keys of
version 2 have no checksum, so they are now copied to memory on opening, with checksums: 20 bytes per row instead of 4, in
exchange for a reader of keys that has no branch on the version.
