# A fatal error left no stack trace

- **Found by:** A run of 1,001 nodes, in which one halted and its standard error was lost.
- **Cause:** The trace went only to standard error, and `-XX:+ExitOnOutOfMemoryError` prints none.
- **Fix:** A node writes the trace to `fatal-error.log` in its data directory, and waits at most 500 ms for the disk. For an exhausted heap,
  the launcher has the JVM write its crash report to the same file.
- **Test:** `FatalErrorIT`.
- **Cost:** An exhausted heap ends the node with exit code 1 instead of 3, and a crash of the JVM leaves no core dump.
