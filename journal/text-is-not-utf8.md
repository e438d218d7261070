# `import` stored U+FFFD for bytes that are not UTF-8

**Found** by a tester (a model). In a Windows-1252 CSV file, Müllerstraße and Möllerstraße became one keyword, with exit code 0.

**Cause.** An `InputStreamReader` that is given a `Charset` replaces malformed input. `URLDecoder` does the same for the names of directories.

**Fix.** `StrictReader` refuses the first invalid byte, with its line. An `InputStreamReader` with a reporting decoder drops its buffer when it throws, so the line would be off by up to 8,192 characters. Guessing the encoding could store other wrong letters.

**Cost.** A file whose invalid bytes are only in ignored columns is now refused too. One decoder for the whole file is what keeps the rule simple.

**Test.** `UnchangedValuesTest.textThatIsNotUtf8IsRefusedWithItsLine`.
