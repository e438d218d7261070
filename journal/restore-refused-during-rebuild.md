# A restore into an emptied collection got `CONFLICT` during a rebuild

**Found** by a tester (a model). The message blamed writes or a repair, and earlier collections could already be restored.

**Cause.** The directory aborts an import by files while the routing tree is being rebuilt. `import` then sends upserts, which a restore cannot, because it stores all points or none.

**Fix.** The restore waits for the rebuild during its first check, and again if one starts later. It fails with that reason after 10 minutes.

**Cost.** The wait.

**Test.** `test_restore_waits_for_the_rebuild_of_an_emptied_collection`.
