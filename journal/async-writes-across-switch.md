# An earlier `Async` write followed an alias, and a later one stayed

**Found by** a tester (a model). A Java client started an upsert of two ids through an alias, and then deleted one. The delete was acknowledged in the old collection, the upsert met the fence, and both its rows
entered the new one. Through the alias, the deleted point was back.

**Cause.** The client ordered its writes within each collection, and chose each call's collection by itself.

| Option | Result |
|---|---|
| Omit the replaced rows in the new collection | One write would count in two collections. Not built. |
| Repeat the later write in the new collection | The same, and its caller may have left. Not built. |
| **Finish the earlier write where the later one is** | The later write's acknowledgment proves that the earlier one began before the switch ended. |

**Fix.** Before a fenced `Async` call leaves a collection, it waits for the later calls of its ids through the same alias (`AliasCallOrder`). It finishes there if any later call was acknowledged there, is refused if one of those
has an unknown outcome, and otherwise follows the alias. A later call that only waits for its caller yields, so the two cannot block each other.

**Cost.** One entry in a sorted map per open `Async` call through an alias. The index by id is built only at a switch. A delete by filter does not count as a later call.

**Tests.** `WholeCallTest.reroutedUpsert*` and `.fencedWriteWaitsForTheOutcomeOfALaterOne`. `fenceDoesNotFailAWriteWithARowThatALaterWriteHasReplaced` had expected the earlier row in the new collection; it now expects both rows in the old one.

`overlappingWritesKeepTheirOrderAcrossASwitch` starts twelve writes under lost messages. Of 150 seeds, 21 broke the order before the fix and none after it; the test keeps six of those.
With a caller that blocks on one write at a time, none broke the order either, but four refused a write. In the one that was traced, a later write of its id had an unknown outcome, which fails an earlier one without a switch too.
