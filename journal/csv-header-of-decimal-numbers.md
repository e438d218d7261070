# CSV: a header of decimal numbers is stored as a point

**Found** by a model tester. An [earlier fix](csv-rows-misread.md) covers 8 or more monotonic names.

**Cause.** The file `0.5,1.5` / `3.25,-4.75` is, byte for byte, both a header above one point and what `numpy.savetxt` writes for two points.
No reader can be right about both, so this is a limit and not a bug. `test_csv_header_of_decimal_numbers_is_not_stored` is expected to fail.

| Option | Outcome |
|---|---|
| Require `--header` or `--no-header` for every numeric first row | It closes the case, but refuses each file of `numpy.savetxt`. Rejected. |
| Refuse the only evenly spaced row above 16 or more others | Release 0.6.0 did. It guessed from the values, and added little: from 8 components on, such a row is also monotonic. Removed. |
| Treat the row as a point, and say so in the summary | Chosen. |

A first row that alone has quotes, as R writes it, still needs an option, because that evidence is in the syntax. The check used to require a quote at
the end of the line, so a trailing delimiter defeated it. Now any quote counts.

**Tests.** `InputErrorTest.numericFirstRowThatAloneIsQuotedNeedsAnOption` and `InputLossTest.missingHeaderIsReportedUnlessAnOptionStatesIt`.

**Cost.** A header such as `0.25,0.5,0.75`, with 3 to 7 names, was refused and is now stored. Only the summary tells.
