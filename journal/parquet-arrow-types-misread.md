# `import` dropped a duration's unit, and invented a time zone

**Found** by a tester (a model). 90 s became 90000000 from one file and 90000000000 from another. A local INT96 timestamp got the offset `Z`.

**Cause.** Parquet has no duration type, and INT96 has no flag for UTC. Only the footer's `ARROW:schema` has these types, and nothing read it.

**Fix.** `ArrowTypes` reads that schema with Arrow's own `arrow-format`. A stored duration or pandas period is refused: any unit that `import` chose would differ from the numbers that earlier imports have stored. A local INT96 timestamp gets no offset, like an INT64 one.

**Cost.** A dependency on `arrow-format` and FlatBuffers. Durations must be converted first.

**Test.** `test_parquet_values.py`: `test_int96_timestamp_gets_no_time_zone_that_it_lacks`, `test_value_that_would_change_is_refused`.
