# `import` refused an export with a long payload key

**Found** by a tester (a model). A key of 60,000 characters was stored and exported, but its `.jsonl` file could not be imported.

**Cause.** The commands' parser had Jackson's default limit of 50,000 characters per name.

**Fix.** It shares `Payloads.READ_CONSTRAINTS` with the parser of payloads.

**Cost.** None.

**Test.** `UnchangedValuesTest.theLongestPayloadKeyIsRead`.
