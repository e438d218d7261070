# `import` refused a Parquet list without a `LIST` annotation

**Found by** a tester (a model). `repeated float vector`, as writers of Protocol Buffers make it, gave "'[0.5, 1.5]' is not a number". As a payload column it gave the text of a `ClassCastException`.

**Cause.** The import recognized only annotated lists, although the library returns a list for both forms.

**Fix.** One function finds a list's element, for vectors and payloads. An unannotated repeated field is its own element.

**Cost.** None.

**Test.** `test_repeated_fields_are_lists` compares repeated numbers and groups, also nested and empty ones, with PyArrow.
