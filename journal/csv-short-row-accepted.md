# `import` accepted a CSV row that lacked fields

**Found** by a tester (a model). A file that was cut in the third of five fields stored drive 12 instead of 1234.

**Cause.** Rows with a list column were exempt from the check of the field count, since their other columns had all been ignored before payloads existed.

**Fix.** A short row is refused if any column is stored in the payload, or if a missing field could shift another column into the ids. A cut inside the last field still equals a valid file without a final newline.

**Cost.** Rows that omit trailing empty payload fields are refused.

**Test.** `UnchangedValuesTest.refusesWhatItWouldChange`.
