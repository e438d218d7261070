# Python stored durations without their unit, and maps as lists

**Found** by a tester (a model). `np.timedelta64(5, "ns")` and `np.timedelta64(5, "Y")` were both stored as `5`. An Arrow map became `[["a",1]]`, whereas `import` stores `{"a":1}`.

**Cause.** `np.timedelta64` is a subclass of `np.integer`, and Arrow's `to_pylist` returns pairs by default. For the first reason, a `NaT` duration also became null in a filter, which removed its bound.

**Fix.** A duration is refused, as `datetime.timedelta` and Parquet's durations are. A column whose type contains a map, in Arrow or pandas, is converted with `maps_as_pydicts="strict"`, which refuses repeated keys.

**Cost.** Maps need pyarrow 20. The argument is passed only for them, so older versions still convert all other types.

**Tests.** `test_a_numpy_duration_is_refused` and `test_arrow_maps_become_objects`.
