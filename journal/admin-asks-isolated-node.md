# `recover`, `drain` and `status` asked a node that was cut off

**Found** by a model tester of b719639a. One of five nodes was cut off from its peers, but answered the operator. With seeds of the majority,
`drain` was refused now and then with "there are 0; add a node first", and `status` alternated between exit codes 3 and 4. The tester suspected
the same of `recover`, and the simulator confirmed it: with `--yes --accept-data-loss`, the isolated node could coordinate, and evict the healthy majority.

**Cause.** Each command asked a random node of the map, also one that the map lists as down.

**Fix.** The first seed that answers coordinates `recover`, so a plan and its execution have the same side. Other requests of an operator avoid
a node that is down. `drain` leaves its check to the directory if the status lacks one.

A second model tester found that a seed of 0.5.0 still passed the run to any upgraded node, also one that is down. Such a node is now skipped.
Until the directory has marked it as down, or if it is itself the first seed, a node that is cut off can still coordinate; the plan then lists the others as absent.

**Tests.** `IsolatedNodeAdminTest`, `RepairCoordinatorTest.upgradedNodeThatIsCutOffDoesNotCoordinate`.

**Cost.** `recover` tries its seeds in turn, and each silent one delays its start.
