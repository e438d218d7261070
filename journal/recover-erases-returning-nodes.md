# `recover` evicted nodes that returned during its survey

**Found** by a model tester of 0.5.0.
The majority of an ID shard returned after the survey had listed the absent nodes, and answered its probe. The plan
was lossless, and its eviction erased the shard: 0 of 200 points remained.

**Cause.** Nothing checked that the groups outside the plan keep a majority without the evicted nodes.

**Fix.** A survey that plans a rebuild checks that, and asks the absent nodes again. If either shows a running node, it starts again, and
fails without a change after three attempts.

**Tests.** `RepairSourceTest.nodesThatReturnDuringTheSurveyAreNotEvicted` and `majorityThatOnlyTheCoordinatorMissesIsNotEvicted`.

**Cost.** Up to 0.5 s per survey.
