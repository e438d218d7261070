# Modules and shared types

## Problem

`server` had 43,100 lines, and one package, `replica`, had 53 classes. Work on reads, writes, filters and imports would all have edited
`NodeMessage`, `ClientMessage` and the 41 files that read the cluster's dimension.

## Modules

| Option | Result |
|---|---|
| Only subpackages | Nothing stops the planner or the gateway from reaching into a replica. |
| Modules `gateway`, `planner`, `repair` and `formats` beside `server` | A cycle: `repair` needs cells and replicas, and `NodeServices` needs `repair`. |
| **The same, and a module `node` that assembles them** | No cycle. `planner` needs only `protocol`, and `gateway` no class of `server`. |

A program that used javac's symbol table made the moves, and widened only the members that another package uses. No format changed, because a
message's tag is the hash of its simple name; `SchemaTest` and `StoredDataIT` confirm that for every release.

The subpackages of `replica` (snapshots, restarts, maintenance, disks) call `Replica` and `ReplicaSet`, which own them. Removing those cycles needs
an interface per subpackage with one implementation each. That was not built, and `ArchitectureTest` treats them as one package, as they were.

## Types

| Type | Decision |
|---|---|
| `CollectionSpec` | The dimension and the ID shard count. Each cell and ID shard is created with one, and handoffs read it from their cell. Services of a whole node (write pacing, the cell writer, snapshots) and `repair` still read the cluster's settings: they need a lookup by group, which has no meaning while there is one collection. |
| `PointBatch` | The client's unit of a write, with the one implementation of "last row of each id" and "copy these rows", which `DividedWrite` and `WriteSender` each had. It stays in `client`: consumers of `CoppiceClient.export` compile against that name, and a move would break them for no gain. Nodes keep `WriteRequest` and `ShardBatch`, whose components are a released format. |
| `ScanQuery`, the section table | See [segment-sections.md](segment-sections.md). |
