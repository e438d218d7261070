# Returned nodes stayed fenced after an aborted history switch

**Found** by a tester (a model). The coordinator of `recover` crashed between the two phases. Three absent nodes returned, and heard of the [open switch](crashes-during-history-switch.md)
from the other member, which then crashed. The coordinator started and aborted the switch. With four of five nodes running, no group served until the three were restarted.

**Cause.** A fenced node remembered only the address of the member that had told it, and waited for another answer from there.

**Fix.** It keeps the pending history, and also asks its coordinator for the outcome, as members do. It remembers an abort, so that a member that has not heard of it cannot fence the node again.
Reading the outcome from any member's pending histories would miss a coordinator that crashed before it stored the history.

**Cost.** Two more calls a second on a fenced node.

**Test.** The two tests `OpenSwitchTest.*WhileTheOtherMemberIsDown`.
