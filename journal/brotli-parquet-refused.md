# `import` refused Parquet files that use Brotli

**Found** by a model, with [random PyArrow files](import-and-export.md). Nothing was stored.

**Cause.** The jar lacked the decoder that Hardwood uses.

**Fix.** It includes Brotli4j, with the native libraries for Linux on x86-64 and ARM, macOS on ARM, and the build machine.

**Test.** `PythonFilesTest`: `brotli.parquet`.

**Cost.** 1.4 MB of the jar.
