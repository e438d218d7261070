# Switching an alias without clocks

## Problem

After a switch has returned, no request may reach the old collection. Clients resolve names in cached maps, the directory is not on the data path,
and no safety rule may use a clock. [The protocol](../docs/protocols/collections.md) has the result.

## Options

| Option | Why it was or was not chosen |
|---|---|
| Ask the directory in each request | One group would limit all traffic, and its outage would stop it. |
| Cached bindings expire | It is a lease, and a paused client breaks it. |
| Wait until every node has the new map | One absent node blocks the switch, and Java clients are not members. |
| **Commit a fence in each group of the old collection** | A confirmed read and an admitted write already involve a majority of their group. The switch needs those groups to be available. |

| Detail | Reason |
|---|---|
| Bindings are part of a collection's record, and not facts of their own | A refusal then carries one record, which names the new target. The client needs no directory to go on. |
| A wrapper message has the version, and the node checks it when it replies | Each read that is added later is fenced without code of its own. A check on arrival would precede the read's confirmation. |
| The directory covers leaves, and not cells | A cell that a split creates during the broadcast is in no list. |
| A write that one shard has acknowledged ends in the old collection | It overlaps the switch, so either collection is correct, and repeating it would store rows in both. |
| A change takes two requests | A delayed `DELETE` would otherwise delete a later collection of that name. |

## What the simulator found

- A write to a collection that was deleted meanwhile ended as unknown, although no attempt could have been admitted.
- A node was asked to cache a cell before its map had the cell's collection, and failed.
