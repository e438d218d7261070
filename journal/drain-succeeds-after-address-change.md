# `drain` reported success after the node had changed its address

**Found** by a model tester. The command exited with 0 while the node still had replicas.

**Cause.** It counted the replicas at the given address, where no node remained.

**Fix.** It follows the node id too.

**Test.** `DrainCommandTest`.

**Cost.** None.
