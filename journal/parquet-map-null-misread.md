# A null in a Parquet map was stored as another entry's number

**Found** by a tester (a model). In a `map<string, list<list<int64>>>`, `"plate": null` became `"plate": 20`.

**Cause.** Hardwood 1.1.0.Beta3 descends one level of offsets to decide whether a map's value is null, however deep that value is. It also decodes invalid UTF-8 as U+FFFD.

**Fix.** A scalar in place of a group is a null. That was not enough: a comparison with PyArrow's input at depth 4 showed that a map of structs with two further levels of lists or maps is misread too, with no such sign. Those columns are refused, as is invalid UTF-8. The other 327 nestings up to depth 5 were right in 600 random rows each.

Hardwood 1.1.0.Final read all 120 nestings up to depth 4 correctly, but it [refuses the files of fastparquet](fastparquet-files-refused.md), so the upgrade was undone.

**Cost.** The refused columns must be converted to JSON text.

**Test.** `test_parquet_values.py`: `test_nested_values_and_their_nulls_are_unchanged`, `test_value_that_would_change_is_refused`.
