# Two flipped bits lost an acknowledged delete

Found by a model tester of 0.5.0. With bit 31 flipped in two slots of one line of the id table on an ID shard's leader, a delete was
acknowledged, and the point stayed in its cell on all nodes.

The line passed its checksum, so the lookup missed the id and the leader opened no intent. The cause, the fix and the cost are those of
[the hidden point](segment-damage-hides-point.md): the lookup now fails, and the replica is copied again.
`CheckedChunksTest.noTwoFlippedBitsCancel` flips every pair of bits of a line.
