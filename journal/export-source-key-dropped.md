# `import` dropped a JSON key named `export_source`

**Found** by a tester (a model). A file that was no export had `"export_source":"crm"` in its rows. The import exited with 0, and neither stored the key nor named it.

**Cause.** The key that names the source of an export was reserved in every line of every file.

**Fix.** It is reserved only in a line that has `export_version`, in either order, because `jq -S` sorts the keys. Reserving it only in a file's first line would break concatenated exports.

**Cost.** Whoever edits an export must remove three keys instead of two. The error names them.

**Test.** `UnchangedValuesTest.exportSourceIsReservedOnlyBesideExportVersion`.
