# Concurrent drains left every group with one voter

Found by a model tester of 0.5.0. Three simultaneous `drain` commands on four nodes all succeeded.

**Cause.** Only the command counted the other nodes, from a status that it had read earlier. The planner removed draining voters down to one.

**Fix.** The directory's leader, which orders all drains, refuses one unless three other nodes are up and not draining. The planner removes a
draining voter without a replacement only if three voters that are not draining serve.

**Tests.** `DrainTest`; `MembershipTest.keepsThreeVotersWhileTooManyNodesDrain`.

**Cost.** `CoppiceClient.setDraining`, which had no check, fails with `INVALID_ARGUMENT` without three other nodes.
