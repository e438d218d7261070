# `import` gave wrong reasons for refusing valid files

**Found** by a model tester, with random files.

**Causes.** The libraries do not support these.

| File | Before | Now |
|---|---|---|
| HDF5, compact storage | Refused | Read |
| HDF5, committed datatype | Called a wrong type; possible ids were overlooked | Refused by name; counts as possible ids |
| HDF5, unwritten index pages within `maxshape` | Called corrupt | Refused, naming `maxshape` |
| HDF5, virtual or external storage | Refused by name | The same |
| fastparquet with `has_nulls="infer"`, which writes `repetition_type` as a boolean | A decoding error | Refused, naming the option |

**Test.** `PythonFilesTest`.

**Cost.** None.
