# Identities of clusters and nodes
An audit of 0.3.0 replaced the disk of an only seed, which founded a second cluster; let another cluster reuse a port, which took a
third of a Python client's writes; and gave all nodes new addresses, after which the cluster never recovered.

## Founding
A first start and a replaced disk look the same to a node whose peers are down, so only an operator can tell them apart.

| Option | Finding |
|---|---|
| Wait for members to call, then found | Wrong if they are down or cut off |
| A flag of `node` | It stays in the unit file, and so is present when the disk is replaced |
| `coppice init` for every cluster | Sound; it adds one step to a deployment with three seeds (chosen after 0.5.0) |
| `init` for one or two seeds; three or more empty seeds wait 2.5 s for members to call (until 0.5.0; [the failure](empty-seeds-found-second-cluster.md)) | A second cluster needs three lost disks, more than any group survives, while no member can reach the first seed |

`init` writes a file into the data directory, so it needs no credentials and its effect is lost with the disk. Members announce
themselves to their seeds, which is how a wiped only seed finds them. It follows only an announcement with its own seed list, since
a former seed's port may now belong to another cluster.

## Addresses
The directory wrote each node's address, but cannot elect a leader until its voters find each other. A node now supersedes its own
record and announces it, and the existing exchange of unpublished facts spreads it. A separate gossip protocol would have duplicated that.
A node that moves to the address of a stopped one no longer marks it as replaced, so two nodes can swap addresses.

The first run under load lost one of three Java clients for good. Its requests had succeeded on the remaining replicas, so it never
fetched a new address before the last old one went away. A client in use now refreshes its map every 0.3 s per node of the cluster.
An idle client [does so too](idle-client-loses-addresses.md).

## Rolling changes under load
`tools/rolling_change.py`, with TLS, 200 Java requests/s and about 55 Python requests/s, on a shared machine. Each row is 3 runs, none
with a failed request or a wrong answer.

| Change | Nodes | Time for the change |
|---|---|---|
| New IP addresses, advertised as such | 5 | 19 to 35 s |
| New IP addresses behind names | 5 | 21 to 26 s |
| Upgrade | 5 | 23 to 25 s |
| Certificates and CA, in three restarts | 3 | 37 to 39 s |

The upgrade went to a scratch build with feature level 2, an `@Added` component in six messages and in the stored `Placement`, and an
`@Added` request that every node sent to all others each second. Earlier nodes refused that request and kept the connection.

## Machines
The kernel's boot id is shared by containers and differs between machines that boot from one image. The host name and
`/etc/machine-id` can be wrong in both cases. It changes at a reboot, after which the node updates its record.
