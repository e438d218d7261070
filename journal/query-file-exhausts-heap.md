# `coppice query FILE --with-payload` ran out of heap

**Found by** a tester (a model). With 300 queries, results of 10 MB and `-Xmx512m`, the command ended with `OutOfMemoryError` after 40 to 50 lines.

**Cause.** It keeps as many results as its `SearchWindow` allows, which grew with each fast answer, whatever its size.

**Fix.** The window is [bounded by the size of recent results](dropped-replies.md). A result's size is unknown before it arrives, so the first large results after many small ones can still exceed that bound.

**Cost.** The same as there.

**Test.** `BatchSearchTest.boundsTheBytesOfResultsInFlight`, for the shared window.
