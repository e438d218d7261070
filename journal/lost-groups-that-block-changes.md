# Three waits for a lost group that remain

Each was listed as a known issue of 0.7.0. They were analyzed, and no fix was built. In each, the group may be running beyond a partition, where it still answers clients.

## An alias switch, or a deletion

Two voters of a cell and a client with an old map can answer a search without any other node. If the directory acknowledged a switch without that cell, a later search through the alias could be served by the former target.
The directory cannot tell those voters from stopped ones. Only a lease would bound their time, and no answer may depend on a clock. The change is committed, and ends when the group returns or is recovered.
`LostGroupCatalogTest` has both expected failures.

## A handoff's recipient

The donor sends `Activate` as soon as `Freeze` is committed. Without a reply, the recipient may have activated the leaves and answer their scans, so a write at the donor could be missed.

| Option | Why not |
|---|---|
| Allow an abort until `Activate` is sent | That needs a further round trip while writes wait, and the same interval then lies between that reply and the activation. |
| The recipient answers only after `Seal` | The donor can then always abort. But a recipient that is lost in the same interval owns the leaves, so their searches fail too. Every handoff would also pause scans. |

`FrozenHandoffTest.writeToAFrozenLeafNeedsNoRecipient` remains an expected failure.

## An import after its commit

| Option | Why not |
|---|---|
| Abort, and empty the cells | The lost cell may have its rows, and would return them beside later writes. An automatic abort would also break the promise that the cluster finishes a committed import. |
| Admit writes to the leaves that are filled | This seems possible. But a `Fill` replaces all points of a cell, so each rerouted write, and each cell that `recover` rebuilds, needs a new rule against lost writes. It needs a model first. |

`ImportKnownIssuesTest.healthyCellAcceptsWritesAfterTheAbortOfAnImportWithALostCell` remains an expected failure.
