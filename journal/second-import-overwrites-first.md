# A second `import` without ids replaced the points of the first

**Found** by a model tester of 0.5.0; the manual stated it as a limit.

**Cause.** Row indexes start at 0 in every file, and nothing checked whether those ids existed.

**Fix.** Unless `--row-ids` asks for row indexes, an import into a nonempty cluster first gets each of its ids, and is refused if one has
another vector. Refusing every nonempty cluster would keep an interrupted import from running again, and checking only id 0 misses
conflicts after a delete. A matching checkpoint shows that the check has passed.

**Test.** `RowIdImportIT`.

**Cost.** One get per row, only without ids and into a nonempty cluster. Imports that [start together](concurrent-imports-overwrite.md) need a check in the ID shard too.
