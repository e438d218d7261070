# CSV: a header of decimal numbers is stored as a point

**Found** by a model tester. An [earlier fix](csv-rows-misread.md) covers 8 or more monotonic names.

**Cause.** Such a header is also a valid point.

**Partial fix.** `NumericHeaderCheck` asks for `--header` or `--no-header` if the first row is the only quoted one, as R writes it, or the only
evenly spaced one above 16 or more rows, such as `0.25,0.5,0.75`.

**Still open.** Other headers, such as `0.5,1.5`. Only requiring an option for every file without names would catch them. That was rejected,
because it would refuse each file of `numpy.savetxt`. `test_csv_header_of_decimal_numbers_is_not_stored` is expected to fail.

**Tests.** `InputErrorTest`: `numericFirstRowThatDiffersFromAllOthersNeedsAnOption` and `numericFirstRowThatResemblesAnotherIsAPoint`.

**Cost.** A valid file of those shapes needs `--no-header`.
