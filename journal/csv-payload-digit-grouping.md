# A CSV payload number with grouped digits was stored 1,000 times too small

**Found** by a tester (a model). A German spreadsheet's `7.000` became drive 7. Decimal commas in payload columns were refused, as were the offsets `+00` and `+0100`.

**Cause.** The rule for decimal separators applied only to components.

**Fix.** All numbers of a file pass through `CsvNumbers`. The elements of lists have their own instance: a spreadsheet keeps `[0.5,1.5]` as text, so with a shared one, that would have passed for proof that `7.000` is a fraction. Short offsets are expanded.

**Cost.** Between semicolons or tabs, a file is refused if its only fractions outside lists look like `12.345`, or if its numbers have both separators.

**Test.** `UnchangedValuesTest`: `refusesWhatItWouldChange`, `readsValuesAsCommonToolsWriteThem`.
