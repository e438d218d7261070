# Collections in one cluster

## Problem

A cluster had one dimension, one routing tree and one set of ID shards, and nearly every service took them from the cluster's settings.
A second embedding model needed a second cluster. Clients and disks of 0.6.0 must keep working.

## Where a collection's id is stored

| Option | Why it was or was not chosen |
|---|---|
| A field in each placement and each request | Every message and file of 0.6.0 gains a field, and each handler must compare it. One forgotten comparison mixes data. |
| One tree for all, with the collection as an extra coordinate | Dimensions differ, ids would collide in the ID shards, and a deletion would have to visit each point. |
| **In the id of each group** | A message for a group names its collection already. `default` has id 0, so its group ids are those of 0.6.0. |

Shard indexes are cluster-wide for the same reason: intents, watermarks and write tokens that name a shard needed no change.
The price is long labels in `status`, and a limit of about two million creations in the life of a cluster, since no id is used twice.

## The size of a new collection

Each group costs memory and a share of every periodic report. `default` has many ID shards, because they never split; with that count,
a thousand collections would be tens of thousands of groups. A new collection gets one shard per two nodes, and its creator can ask for more.

## Cosine

For unit vectors, 1 minus the cosine similarity is half of the squared Euclidean distance. So the client scales vectors on input and converts
distances on output, and nodes know nothing of the metric. A dot product would have needed other bounds in the tree and in every kernel,
and loses its digits for near duplicates. A vector whose norm is within rounding of 1 stays as it is, so an export and an import change no bit.

## Declaring a field

Cells could check the types, but points move between them during the check. ID shards hold every payload, never split, and already
serialize all writes of an id, so one log entry divides their payloads into those that a snapshot has and those that admission checks.

## Late writes across collections

A model tester found that a delayed HTTP write could enter a collection that had been deleted and created again under its name. An HTTP token names no collection, and
a new ID shard had no later write to hold against it. Outside `default`, a shard now takes a token from before its own creation as stale for every id.

Reading that code showed a worse case. A node has one table of recent writes for all its ID shards, and its key was the id. A write of the same id in another collection replaced the
entry with an index of another log, so a late write could replace a later one. Two collections with the same ids are the normal case when a model changes. The key now includes the collection.
`WriteOrderTest` has both cases.
