# Searches never reached the only node that reached all their cells

- **Found by:** A model tester of 0.6.0.
- **Symptom:** Five nodes, with the links between {0, 1} and {2, 3} cut. Searches of several cells failed, although node 4 reached everyone.
- **Cause:** A search ended after three coordinators, which were the voters of its home cell.
- **Fix:** It goes on with up to two other responsive nodes, within the same 3 s. A node that answers after two have failed gets the second attempt of later
  searches, until it fails one (`FallbackCoordinators`).
- **Test:** `PartitionedRequestTest.searchSucceedsIfOneNodeReachesBothSides`; 9 of its 12 seeds fail without the fix. The tester's script now has no failure.
- **Cost:** A search of a lost cell makes up to five attempts instead of three.
- **Open:** With over five nodes, a search can miss that node, and a last attempt that fails ends a hedge that is still open. 5 of 60 seeds had one to three failures in 450 searches; a client's first searches fail
  more often (`firstSearchesSucceedIfOneOfNineNodesReachesBothSides`). A search that allows a partial result still ends after two coordinators that have its home cell.
  Relayed scans would need no such node, but the checks for hidden pauses assume a direct connection, so they were not tried.
