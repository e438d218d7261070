# CSV: a header of decimal numbers is stored as a point

**Found** by a model tester. An [earlier fix](csv-rows-misread.md) covers 8 or more monotonic names.

**Cause.** The file `0.5,1.5` / `3.25,-4.75` is, byte for byte, both a header above one point and what `numpy.savetxt` writes for two points.
No reader can be right about both, so this is a limit and not a bug. `test_csv_header_of_decimal_numbers_is_not_stored` is expected to fail.

| Option | Outcome |
|---|---|
| Require `--header` or `--no-header` for every numeric first row | It closes the case, but refuses each file of `numpy.savetxt`. Rejected. |
| Refuse the only evenly spaced row above 16 or more others | Kept from 0.6.0 (`EvenSpacingCheck`). It was removed once as a guess from the values, which stored a header such as `0.25,0.5,0.75` as a point. A model reviewer restored it: a wrong guess here only asks for an option. |
| Treat any other row as a point, and say so in the summary | Chosen. |

A first row that alone has quotes, as R writes it, still needs an option, because that evidence is in the syntax. The check used to require a quote at
the end of the line, so a trailing delimiter defeated it. Now any quote counts.

**Tests.** `InputErrorTest.numericFirstRowThatDiffersFromAllOthersNeedsAnOption` and `InputLossTest.missingHeaderIsReportedUnlessAnOptionStatesIt`.

**Cost.** A file whose first point alone is evenly spaced needs `--no-header`, as in 0.6.0.
