# `recover` chose a node of 0.7.0 as its coordinator

**Found by** a tester (a model). During an upgrade, all groups waited, and the first seed ran 0.7.0. `recover` printed no plan, and told the operator to upgrade a node that was already upgraded.

**Cause.** Upgraded nodes refuse a coordinator of 0.7.0, but the command [preferred an upgraded node](recover-picks-old-coordinator.md) only over one of 0.6.0. Its tests used a stub of 0.6.0 too.

**Fix.** The command prefers a node of its own release, so the rule needs no change with the next one.

**Test.** `RepairCoordinatorTest.upgradedNodeCoordinates`, whose stub now has the oldest supported level.
