# Dividing the large packages, and one meaning per term

**Problem.** Seven packages had 33 to 35 classes, and `protocol.rpc` had 30. A reader could not tell a package's entry points from its internals.

**Method.** A script read every reference between classes from the compiler, and counted for each proposed cut the package-private classes and members that it would
make public, and the package cycles that it would create.

| Package | New subpackages | Classes before, after | Declarations made public |
|---|---|---|---|
| `client` | `search` | 34, 27 | 19, none in a documented type |
| `geometry` | `routing` | 34, 15 | 8 |
| `index` | `search` | 34, 19 | 24 |
| `index.part` | `scoring` | 33, 24 | 17 |
| `planner` | `model` | 35, 16 | About 230 |
| `raft` | `state`, `probe` | 34, 23 | 5 |
| `server.query` | `scan`, `admission` | 34, 14 | 34 |
| `protocol.rpc` | `map` | 30, 26 | 10 |

- The planner's policies read and write the fields of its models directly. Moving the policies instead would have exposed the same fields.
- The public types of `client` must stay beside `CoppiceClient`, so `client.search` and `client` depend on each other. `ArchitectureTest` counts them as one package.
- **Rejected:** a package for the import's buffers in `client` would have added a public method to `PointBatch`. A package for the calls to groups in `protocol.rpc` needed 36 public
  declarations, and had a cycle through `PeerState`, `CreditWindow` and `ReadQueue`.

## Terms

*Recovery* had three meanings. It now means only that a restarted voter catches up. Reading the write-ahead log is *replay*, and what `coppice recover` does is a *repair*.
The names in stored records, messages, the Java API and the command's output stay, because `SchemaTest` and users depend on them.

The five *fences* turned out to be one concept, a durable version after which older attempts are refused. So none was renamed. The glossary defines the concept and names each kind.
The planner still calls the replacement of a voter a repair, as does the event kind that users see.

## A test with a new reader

A model that had seen no code read the README, the architecture, the glossary, the guarantees and the pages on the protocols and the index. It wrote down how a query, a write and a split work, and in which
classes, and then read those classes. It had the steps of the query and the write right, and every class that the protocol pages name existed. It had these wrong or missing, and the pages now state them:

- It expected every request at `NodeServices`. With several cores, `QueryLoop` and `PublishedScanner` serve most queries without it.
- It expected every split to sample its points. A cell with planned cells inside it gives half of those away.
- It could not tell which class receives a cell's write (`CellLeader`, which a package's comment placed in `handoff`), nor which runs the planner (`DirectoryLeader`).
- It needed a second reading for the choice of the probed voter, and for the two meanings of *drain* and of *cut*.
