# `recover` evicted healthy nodes that its plan did not name

**Found** by a model tester of c2e5350b.

**Symptom.** The coordinator was cut off during the lease wait of `recover --yes --accept-data-loss`. It evicted all other nodes, and
the command exited with 0. 190 of 1,007 acknowledged points were missing.

**Cause.** `RecoveryRun` planned again after the wait, and applied the flags to any new plan. A run also outlived its command.

**Fix.** A later plan may only shrink: another evicted node, group, action or data risk fails the run before any change.
The client must also poll each plan within 5 s. A run that has started to change the cluster still finishes without its client.

**Tests.** `RepairPlanTest`. Tests that sent one request and waited now poll as the client does (`ManualCluster.startRecovery`).

**Cost.** A further fault during the wait needs a second command.

**Limit.** `--yes` prints and executes its own plan, which may differ from that of an earlier command without `--yes`.
