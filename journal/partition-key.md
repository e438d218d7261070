# A partition key as three more coordinates

## Problem

A filter on a location or a tenant matches points in nearly every cell, so its search reads most of them. Routers may not prune by summaries of
payloads, which can be stale. Only placement can exclude a cell.

## Options

| Option | Why it was or was not chosen |
|---|---|
| A collection per tenant | It works for a thousand tenants, but not for a million, and not for locations. |
| Key ranges at the top of the tree, with a Hilbert code for a location | A new kind of division for the router, the selector and the split, merge, collapse, rebuild and bulk planners. A circle becomes several ranges. |
| Route by the key alone | The cell of one large tenant could not split. |
| **Prepend the key's position to the vector** | The geometry and its proofs are unchanged. Keys are far apart, so the planners divide by key until one key remains, and then by vector. |

Pruning by key needs a bound on what the vectors add to a distance, and floats have no useful one. So large components are compressed
logarithmically. Clamping them would leave a cell of large vectors unable to split. A query with such a component prunes by key only.

## Costs

- A search without a filter on the key reads every cell, as with key ranges.
- Integers are hashed, so a range of more than 256 values reads every cell too.
- Such cells keep no sample of queries, since a query is no longer one ball. They split by their points, and are not placed by co-visits.
