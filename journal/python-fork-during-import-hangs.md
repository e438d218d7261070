# A Python process that was forked during the first call hung

**Found** by a model tester: 9 of 10 programs that forked while another thread made the first search.

**Cause.** NumPy 2 imports `numpy.ma` at its first use, and the child inherited the module's lock as held.

**Fix.** The client imports it with its other modules.

**Test.** `test_calls_import_no_module`.

**Cost.** None.
