# `/readyz` briefly returned 503 on healthy nodes during splits

**Found** by a model tester, twice in one run. The simulator shows it with delayed messages.

**Cause.** The readiness check could run after a new cell's replica was created, but before it had applied its first configuration.

**Fix.** A recovered voter of a group's first configuration counts at once, because that configuration is committed from the start.

**Test.** `SplitReadinessTest`.

**Cost.** None.
