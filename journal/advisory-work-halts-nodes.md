# An exception in advisory work halted each directory leader in turn

**Found by** a tester (a model), by reading. No input is known that makes this work throw.

**Cause.** Every exception on a worker stops the node. The planner, the status and the estimate of a tree run on the directory's leader and depend only on the map and the reports,
so the next leader would meet the same exception. `Reconfigurer` threw in the same way on each leader of a group whose configuration had reached version 2^22, because a member id has 22 bits for it.

**Options.** Catching in `ThreadWorkers` by lane fails, because the `COPY` lane also carries replicated state. Keeping a planner after an exception risks decisions from a half-updated model.
Replacing it at once would, under a permanent defect, leave the status without reports all the time.

**Fix.** `Workers.submitAdvisory` and `tryRunAdvisory` cancel the work and call `reportAdvisoryFailure`. A real node logs that as an error, at most every 10 s per task. The default throws, so simulations still fail.
A failed planner decides nothing, and a new one replaces it after 10 s. Status requests get `UNAVAILABLE`, and an estimate ends as `FAILED`.
A group without a free member id logs an error and declines the order. It can then never add a member; at one change per second, that takes 48 days.

**Cost.** None without an exception. The failure is in the log, and is no problem of `status`.

**Tests.** `PlannerRunnerTest` (a failed round, a failed inspection, and that a simulation fails) and `ReconfigurerTest` (the limit only). No test injects a failure into `StatusSurvey` or `TreeEstimator`.
