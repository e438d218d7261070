# Errors blamed a lost majority without evidence

**Found by** a tester (a model), on [nodes that lacked CPU time](failover.md#nodes-that-lack-cpu), and with a client whose own link was cut.

**Cause.** Every call that reached its deadline said that no majority had answered. It advised `coppice recover` if any voter had been silent for 0.4 s.

**Fix.** The error states what the caller has seen. A voter counts as absent if it is down, disconnected, or has been silent for a second.

| Seen | The error names |
|---|---|
| No node answers this client | Its connection, or stopped nodes |
| No voter is absent | CPU or disk time, an election, or the links between the nodes |
| A minority is absent | The same, the link to that node, or a wait for it after a restart |
| A majority is absent, or the map has a voter as down | The lost majority and its remedies |

A read that got no credit in time now fails with `OVERLOADED`, unless there is a sign of an outage. That case has no test of its own.

**Failed attempt.** With an absent minority the error did not mention `recover`. The caller cannot tell a cut link from a wait after a restart, which can need it (`RestartRuleTest`).

**Test.** `OutageMessageTest`.

**Open.** Nodes that get no CPU time for over a second still look like paused ones. The timeouts themselves remain.
