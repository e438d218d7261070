# Simultaneous imports without ids overwrote each other

**Found** by a model, while it fixed [the second import](second-import-overwrites-first.md). Two imports that started together both
exited with 0, and the points of one were gone.

**Cause.** Each checked its row indexes before the other had written.

**Fix.** The writes of such an import set `forbidsOverwrite`. The ID shard, which orders all writes of an id, refuses a row whose id has
another vector, and the import stops without a retry. That also covers other writers, and a resumed checkpoint. The earlier check stays,
so that a conflict that exists from the start stores nothing.

**Rejected.** Claiming id 0 with a write that is fenced at the time of the check: two writes that start together pass each other's fence.

**Tests.** `ForbiddenOverwriteTest` and `RowIdImportIT.simultaneousImportsDoNotOverwriteEachOther`.

**Cost.** A flag in the request and one in the reply; shards on 0.5.0 ignore it. Both imports can fail, each with a part of its rows stored.
