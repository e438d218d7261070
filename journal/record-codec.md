# One codec derived from records
Every message, log command and checkpoint needs an encoding, and a query may spend 20 us outside the scan.

Encode plus decode, a hand-written loop on a busy shared machine, three rounds in order (the first includes warm-up):

| | SearchRequest, 64 floats | SearchReply, 20 neighbors |
|---|---|---|
| Record codec, with envelope, direct buffer | 796, 327, 292 ns | 1413, 507, 480 ns |
| Jackson 3.3 JSON, all values zero | 18779, 14099, 4894 ns | 13580, 6551, 5446 ns |

JSON would take half of the budget even on its easiest input. Protobuf was not measured: it needs a schema and a
conversion for each record, which deriving the codec from the declaration avoids.

Components pass through method handles as boxed values. Composing one handle per record would remove the boxing at a
cost in start-up time; it was not tried.
