# The plan that ends an open history switch reported no risk

**Found** by a tester (a model). The coordinator crashed between the prepare and the switch, and one absent node returned. The next plan evicted all voters of a
cell without `--accept-data-loss`, and 100 of 200 acknowledged points were lost.

**Cause.** That plan only evicts, so it skipped the classification of the groups, and with it their risks. But its eviction is what loses the data.

**Options.** Evicting only the coordinator is not possible: a history has the present nodes as its members. Rebuilding in the same run would also rebuild groups
that only the open switch keeps waiting.

**Fix.** Every plan classifies its groups. This one defers the actions, and reports the risks of rebuilding each group that has one. The digest covers those groups.
After the eviction, the run names a group without a majority at once, instead of waiting for it.

**Cost.** The flag can be needed for a group that recovers by itself after the switch.

**Test.** `OpenSwitchTest.nextRepairReportsTheGroupsThatItsEvictionLeavesWithoutAMajority`.
