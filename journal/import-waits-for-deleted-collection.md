# An import waited 160 s after its collection was deleted

**Found by** a tester (a model). The collection was deleted while the importer planned its tree. The command showed "filling cells" for 160 s, and then blamed a node.

**Cause.** Once the client's map knows of the deletion, the collection's tree is one leaf without an owner. `AdminSender.sendPlan` retried the call to that owner until its deadline. The wait for the planned cells would likewise have polled for 30 s.

**What failed.** The first fix looked up the collection by the cell's label, and the script still showed the bug: a leaf without an owner has no label of that collection.
The first test passed without any fix, because its client had not yet learned of the deletion.

**Fix.** Both loops check whether the importer's collection is deleted, and fail with `NOT_FOUND`. The same script now ends with that error. The importer still finishes computing its plan first.

**Cost.** None.

**Test.** `DeletedCollectionImportTest`.
