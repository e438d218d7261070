# `recover` could pick a coordinator of 0.5.0

**Found by** a model tester. Two of six nodes survived: an outdated one on 0.5.0, and an upgraded one. `recover --accept-data-loss` exited
with 0, and none of 2,500 points was current, although the upgraded node had 1,250.

**Cause.** The client took a random node as coordinator, and only an upgraded coordinator checked the releases of the present nodes.

**Fix.** The client takes an upgraded node if one answers, and otherwise refuses `--accept-data-loss`. `InspectNode` has the coordinator's
feature level, and an upgraded node answers one without it with an error. That ends a run of 0.5.0 in its survey, before any change, and so
covers old clients and stale records.

**Test.** `RepairCoordinatorTest`.

**Cost.** In a mixed cluster, `coppice recover` of 0.5.0 fails whenever it draws an old node, even for a rebuild without loss.

**What remains.** If all present nodes run 0.5.0, a recovery has that release's bugs.
