# Caches could exceed a container's memory limit

Found by a model that read the code of 0.7.0; it was not shown on a real container. The caches of a node took up to half its heap size outside the heap, whatever memory the process had.
With `-Xmx` near the container's limit, the kernel would end all nodes that cache a hot cell at once.

**Fix.** Caches get at most what the limit leaves beside 5/4 of the heap and 192 MiB for the JVM. The JVM reads the limit from the control group. The node reports the result to the planner, as before.

**Cost.** With the default heap of 40%, none from a limit of 640 MiB on. A node whose heap fills its container has no caches.

**Test.** `NodeTuningTest.cachesFitBesideTheHeapInAContainer`.
