# A gate for rolling restarts

## Problem

Scripts waited for `/readyz` of the restarted node, or for `/readyz/cluster`. The first ignores a node that has crashed meanwhile. The second is a copy of the
directory's verdict, up to 2.5 s old and slower than a crash, and it stays at 503 while any group anywhere lacks a voter. Neither keeps two scripts from stopping two voters of a group.

## Options

| Option | Why not |
|---|---|
| A fresher `/readyz/cluster` | Still no exclusion, and one dead node of 400 blocks all restarts |
| A lock in the directory | Needs the directory, a stored format and a lease. It knows demotions only from reports. |
| **The node withdraws itself, and then asks the other voters of its groups** | Chosen |

Of two nodes that ask at once, at least one sees that the other has withdrawn. Both may be refused, and then retry. The permit lasts 60 s by the node's own clock. A wrong
clock can end it early, which costs availability and no data. `StopGateTest` covers concurrent requests, a crash that no detector has seen, and a stop without a permit.
