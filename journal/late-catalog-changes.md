# A late or refused change of the catalog applied

Found by a tester (a model), in four forms. Each needs one node that is paused for a few seconds.

| How it showed | Cause |
|---|---|
| Python's `delete_collection` succeeded on another node, the collection was created again and filled, and the resumed node deleted it. | The gateway fetched the start version when it read the request, so the HTTP caller had proved nothing. |
| The same with `set_alias`: the alias went back to an earlier target. | The same |
| Java's `deleteCollection` threw `CONFLICT`. After the alias had left, the first attempt deleted the collection. | A refusal committed nothing, so other attempts stayed valid. |
| A killed client's deletion destroyed a collection that a later, acknowledged creation had found in place. | A change with nothing to do committed nothing. |

## Options

| Option | Why it was or was not chosen |
|---|---|
| A new version of the name's binding for every answer | A name without a collection has no record to hold it, and 404s for arbitrary names would grow every map without bound. |
| One version for the whole catalog | Every concurrent change would restart every other, and three redirects would not suffice. |
| Versions in the leader's memory, and a new leader refuses all older ones | It needs no stored state, but cannot tell that a name has never had a change, so the first `curl -X PUT` would need `-L`. |
| **A count-min sketch in the directory** | It is bounded, and errs only towards one more echo. |

## Fix

`LateChangeRule` has the rule; [the protocol](../docs/protocols/collections.md#late-changes) states it. The gateway passes the directory's version to its caller in a 307, and Python follows it.
A declaration has its own key, so that concurrent declarations of one collection do not restart each other. `changeCatalogAsync` had the same mistake as the gateway: it echoed versions
for a caller that had stopped waiting.

An abandoned deletion can still apply after later writes of *points*, until some change of its name has been answered. Writes do not reach the directory.

## Cost

- A refusal or a change with nothing to do commits one entry in the directory. Other changes commit no more than before.
- Over HTTP, a deletion, a switch and the reuse of a name take one more round trip, and need `curl -L`. The Python package 0.7.0 follows no redirect, so it fails these with `WRITE_TOKEN_REQUIRED`. Its request has nothing that could tell it from a late one.
- The sketch takes 36 bytes per key in the directory's checkpoint, and at most 3 MiB.

## Tests

`LateCatalogChangeTest`: 12 of its 13 cases fail without the rule; the other is one of the two seeds with random delays and pauses. `test_late_requests_change_nothing` covers HTTP.
