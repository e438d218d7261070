# `import` ignored nested ids, misread grouped digits, and refused a valid TSV file

**Found** by a model tester, as leads.

| Input | Symptom and cause | Fix |
|---|---|---|
| `{"meta": {"id": 7}, ...}` | Row indexes became the ids: nested objects were skipped | Their fields count like others, and `--id-column meta.id` selects one |
| A Parquet struct with a field `id`, or one such as `tile` whose type could hold ids | The same | Refused without an option; the field cannot be selected |
| `1.200;3.400` | Read as fractions: the check needed one plain integer in the file | Refused if no value rules out grouping |
| The header `<tab>vector` | Refused: the tab was stripped before the delimiter was chosen | Read |

**Tests.** `InputErrorTest`, and `struct-id.parquet` and `struct-integer.parquet` in `PythonFilesTest`.

**Cost.** JSON Lines without ids, but with an integer in a nested object, need `--row-ids`. A file with `;` whose fractions all look like
`1.200` is refused. `1,200` between semicolons and `1.200` between tabs [followed later](csv-grouped-digits-in-every-value.md).
A Parquet file without ids, but with an integer or a string in a struct,
needs `--row-ids`.
