# An overdue purge made the status unreadable for 0.7.0

**Found** by a tester (a model). While a node had the problem `PURGE_OVERDUE`, `status` and `purge` of 0.7.0 failed with `UNAVAILABLE`.

**Cause.** The reply had the new enum constant in a list that 0.7.0 decodes.

**Options.** Deriving the problem in the receiver would move a rule of the server into every client.

**Fix.** This kind and all later ones travel by name in a new component, which 0.7.0 skips. A later release's unknown names are skipped too.

**Cost.** A client or relaying node of 0.7.0 does not show the problem.

**Test.** The test of an overdue purge in `StatusBuilderTest`.
