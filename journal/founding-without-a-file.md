# No file on a disk founds a cluster

**Problem.** `init` wrote a marker into the data directory, so a backup or disk image could hold it. A restored marker then founded a second,
empty cluster, which answered searches. Three fixes each narrowed that: a record of used markers in `/dev/shm`, a hash of the boot id, and an
expiry after 10 minutes ([history](restored-seed-founds-second-cluster.md)). A copy that started in a new container within those minutes still
founded one, and an expected failure showed it.

| Option | Assessment |
|---|---|
| Bind the marker to the container too | A fourth condition on a file that can be copied. It breaks an `init` that runs in its own container. |
| Only a request to the running nodes | Enough, but every existing deployment script would break. |
| A permission in tmpfs, and a request for the cases without a shared tmpfs (chosen) | No copy of a disk has either. The boot hash, the expiry, the used markers and the half of the cluster id that the marker fixed are gone. |

**The request leaves nothing behind.** A first design had the node keep the permission until its seeds had answered. A failed `init` could then
found a cluster days later. The first seed now founds at once or names its obstacle, and the command repeats the request.

**Concurrent requests.** Only the first seed founds. Nodes that list the seeds in different orders have two first seeds, and each would find the
other empty. The command therefore also asks the seeds that the nodes name, and refuses unless all have the same first seed.

**A permission in tmpfs outlasts the disk,** unlike the marker. After a repeated `init` on a member, it would have let a later, replaced disk found
a cluster. At first only the node deleted it, at its start and every second, and a stopped member was taken for an acceptable limit. A model that checked the promises
then got empty search results that way: `init` on a stopped member, a new disk, a start. So `init` now reads the log of the directory, without locking it, and leaves no
permission if the node has a cluster. The node's own deletion remains for an `init` that races with its join.

**The permission was first bound to the user.** That silently broke a common installation: `init` as root, `chown`, and a start as the service's user. The node waited
forever. A file of root now counts too. The node must still delete it, or a later empty disk would found a cluster, so root puts it into a directory that all users may write.

**What it costs.** A reboot between `init --data-dir` and the founding needs a second `init`, as before. An `init` in another container than the
node's must use `--seeds`. Without a tmpfs at `/dev/shm`, `init --data-dir` fails, and `cluster start` sends the request instead.

**Tests.** `FoundingTest`, and on real processes with TLS `test_membership.py`.
