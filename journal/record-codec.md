# One codec derived from records
Every message, log command and checkpoint needs an encoding, and a query may spend 20 us outside the scan.

Encode plus decode, a hand-written loop on a busy shared machine, three rounds in order (the first includes warm-up):

| | SearchRequest, 64 floats | SearchReply, 20 neighbors |
|---|---|---|
| Record codec, with envelope, direct buffer | 796, 327, 292 ns | 1413, 507, 480 ns |
| Jackson 3.3 JSON, all values zero | 18779, 14099, 4894 ns | 13580, 6551, 5446 ns |

JSON would take half of the budget even on its easiest input. Protobuf was not measured: it needs a schema and a
conversion for each record, which deriving the codec from the declaration avoids.

Components first passed through one method handle each, as boxed values, and the codec took 7 to 9% of a loaded node. Each
record now gets a generated class that holds its handles as constants. In a hot loop that gains nothing measurable: a request
and a reply, encoded and decoded, took 715 to 1,028 ns before and 527 to 995 ns after, on a busy machine. In a node's profile
the codec fell to about 3%, but the Raft traffic fell at the same time, so the gain of this change alone is unknown. It was
kept because the JIT compiles two methods per record instead of one per component.

## Detecting incompatible declarations
A fixture contains only the record types that its short run wrote, and no messages. `SchemaTest` therefore compares declarations
with a description that each release keeps. It ignores the names of components and of records without a tag, as the codec does,
so it misses a swap of two components of the same type.
