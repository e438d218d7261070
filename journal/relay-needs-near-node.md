# A cut link failed writes if the relay was far from the leader

**Found by** a model tester of 0.5.0, with 280 ms per round trip between the relay and the ID shard's leader.

**Cause.** A relay pings its target first, so that a write to a dead node is refused and not unknown. That ping had a fixed 150 ms.

**Fix.** The ping gets 150 ms more than the last measured round trip. A failed check measures it again, so the next attempt passes.
Skipping the ping after a recent answer was rejected: a write just after a pause would end as unknown.

**Test.** `DistantRelayTest`, at 280 and 520 ms.

**Cost.** One more ping after a failed check. If a pause of under 1 s delays that ping, the next check may wait as much longer.
