# Restores failed during an upgrade

**Found by** a tester (a model). With one node of a 0.7.0 cluster upgraded, `backup restore` failed with `CONFLICT`, and a large import went as upserts, without being atomic.

**Cause.** The client began no import by files while an upgrade waited for a node. That rule was meant for nodes of 0.6.0, but held for every later upgrade too.

**Fix.** The rule is deleted, since every supported release imports by files. The command of 0.7.0 still has it.

**Test.** `LateDowngradeTest.importByFilesBeginsDuringAnUpgrade`.
