# `recover` failed if a successor advertised another name

**Found** by a model tester of c2e5350b.

**Symptom.** An empty node ran on a lost node's socket, but advertised a host name instead of the IP address. Every `recover --yes` failed
with "nodes keep starting and stopping".

**Cause.** `AbsenceMonitor` took any member's reply at an absent node's address for the return of that node.

**Fix.** It compares the node ids, as `Survey` does.

**Test.** `RepairPlanTest.successorWithAnotherAdvertisedAddressDoesNotEndAnAbsence`.

**Cost.** None.
