# A hot cell made its clients refuse queries to other nodes

- **Found by:** A model, in `HotspotContainment 64 100 16 10 30 8 SEED`. Seeds 2 and 3 failed 19 and 4 queries to cells with no voter on the hot cell's nodes.
- **Symptom:** They failed with `OVERLOADED` after 9 to 573 ms, of a timeout of 10 s.
- **Cause:** A read that has waited for half of its timeout shows a lasting overload, and its client then fails late reads at once. It kept that
  evidence per cost class, and applied it to any node that reported an overload, however brief.
- **Fix:** The evidence belongs to the nodes of the cell whose reads failed. Another cell's reads fail early only if all its responsive voters are among them.
- **Test:** `QueryRoutingTest.failsNoQueryInAShortOverloadWhileOtherNodesHaveALastingOne`. Neither seed fails such a query now.
- **Cost:** When an overload spreads to further nodes, their queries first wait for half of their timeout too.
- **Failed attempt:** Evidence for the chosen replica alone left 3 failures, of a cell that had gained read replicas.
