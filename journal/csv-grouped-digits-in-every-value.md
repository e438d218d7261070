# CSV: grouped digits in every value were read as fractions

**Found** by a model tester, and [left open](nested-id-and-grouped-digits.md) because valid files look the same. `1,200;3,400`, and `1.200`
between tabs, were stored as 1.2.

**Cause.** The reader guessed the more common meaning. A second model reviewed the argument: it shows that the file is ambiguous, and `import`
promises to store nothing of an ambiguous file.

**Fix.** Between semicolons or tabs, a value such as `1,200` is refused unless another one can only be a fraction. Elements of a list in one
field are exempt, because a spreadsheet does not format them.

**Tests.** `InputErrorTest.rejectsDigitGroupingInEveryValue`, which had asserted the guess, and `listElementsHaveNoDigitGrouping`.

**Cost.** A valid file is refused if all its fractions have three decimals and a magnitude from 1 to below 1,000, as `52,520;13,405` does. No
option names the decimal separator, so the error says to append a 0 to one value.
