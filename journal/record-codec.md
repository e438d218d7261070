# One codec derived from records
Every message, log command and checkpoint needs an encoding, and a query may spend 20 us outside the scan. Jackson JSON took
4,900 ns to encode and decode a `SearchRequest` of zeros, against 290 ns for a codec derived from the record's declaration. Protobuf
was not measured: it needs a schema and a conversion for each record.

## Reaching the components
A generator of bytecode (190 lines) had been kept without a measurement of its own. Encode plus decode in ns, with the envelope, into a
direct buffer: the best of 12 rounds, the range of 3 to 6 alternating runs, on a shared machine.

| | `SearchRequest` | `SearchReply` | `WriteRequest` | A fact of a `MapDelta` |
|---|---|---|---|---|
| Generated class | 100 to 122 | 161 to 189 | 195 to 248 | 71 to 88 |
| Core reflection | 251 to 261 | 365 to 384 | 329 to 354 | 152 to 157 |
| One composed method handle per record (chosen) | 108 to 190 | 274 to 284 | 226 to 261 | 73 to 76 |

The generator gains about 100 ns per query over composed handles, which take 60 lines. That is under 0.1% of a query, so it is deleted.

## Added components and records
A reader could already give defaults to components that the writer lacked, but it could not skip one that it did not know, so every
change of a message stopped the cluster for an upgrade.

| Option | Cost |
|---|---|
| A tag and a size per component, as in Protobuf | Larger and slower for all messages, and a second decoder for stored data |
| A size per record | 4 bytes per record or a copy to shorten it, and a second decoder |
| A size only for components marked `@Added` (chosen) | None today: the bytes are unchanged. The annotation can be forgotten, so `SchemaTest` requires it. |

Messages drop what they do not know. Stored records do not: a replica that ignored part of a command would diverge, and a downgrade
would lose data. A default encodes as zeros, so an earlier release accepts an unknown stored component exactly if it is all zeros, which
holds until the cluster's feature level lets a node set it.

## Detecting incompatible declarations
A fixture contains only the record types that its short run wrote, and no messages. `SchemaTest` therefore compares declarations
with a description that each release keeps. It ignores the names of components and of records without a tag, as the codec does,
except that a name may not move to another index, which reveals a swap of two components of the same type.

## Generated classes, with cold caches
A profile of nodes under queries showed the codec at 110 to 165 us per single write, much of it in interface dispatch. So a generator was built
again, with the class-file API: straight code that calls each component's codec directly. The benchmark encoded and decoded the messages
and records of one write, after streaming 4 MiB through the caches. Two runs each, with the node's inlining limits:

| | Cold, us | Compilation, s |
|---|---|---|
| Composed handles | 7.2, 9.5 | 2.7, 2.7 |
| Generated classes | 7.4, 7.9 | 3.3, 3.6 |

It gained nothing and was removed. Its profile was flat: bounds checks, buffer views and small copies.
