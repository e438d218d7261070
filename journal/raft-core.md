# Raft core

## Problem
A node hosts hundreds of groups, most of them idle, possibly on one core, and all protocol code must run in a seeded
simulator. The Java libraries examined either use several threads per replica or always send heartbeats, so the core is
our own. All durations below are virtual time in the simulator (0.1-0.3 ms per hop, 0.3-0.7 ms per sync), and are bounds
that tests assert. CPU cost and real networks were not measured here.

## Demand instead of heartbeats
A leader sends only while a member lacks something, and a follower runs its timer only while it needs a leader.

| Case | Result |
|---|---|
| Idle group, 10 minutes | 0 messages, no timer |
| Consecutive writes, 3 voters, no lease holder | 4 messages each; the commit index travels with the next entry |
| 1,000 writes in 100 ms with 50 learners | under 8 messages per write ([coalesced](replication-to-learners.md); 104 without, by counting) |
| 1,000 concurrent follower reads | 2 messages with 3 voters, 10 with 5 |
| Silent member | one probe per 2 s |
| Leader crash with a closed connection, no recent lease | next write reported in under 50 ms |
| Silent leader crash, no recent lease | next write reported in under 450 ms |

The cost: the first request to an idle group whose leader failed silently pays for the detection.

## The wait of a new leader for old leases
1. *Always wait one lease duration.* Simple, but every election and transfer stops acknowledgments for 1 s. Not built.
2. *Carry the lease table in the transfer message.* It helps transfers only, and a delayed message can arrive after the
   old leader has abandoned the transfer and granted more leases. Rejected on paper.
3. *Chosen: a lease horizon.* Appends and votes carry the time until all known leases expire. A lease is confirmed by a
   quorum, so each later leader learns the horizon. Until then it treats every member as a holder, which blocks a write
   only while some member does not apply it. Without recent leases there is no wait; a transfer with live holders
   reports its next write in under 20 ms. The wait remains (up to 1.06 s) when leases were in use and a member is
   unreachable, after a restart, and right after a removal.

Reads on a lease holder continue through a failover without a gap. A holder is renewed only if it has applied the read
index of its previous request, so a lagging holder gets at most one more lease.

Lease reads see every reported write. Two holders can differ on a committed write that is not yet reported. Closing that
gap would make holders block reads during each write, which was not built.

## Membership
"A member campaigns only as a voter of its latest configuration" stalls a group: with four voters, if the leader fails
after only the demoted voter received the demotion, that voter has the longest log and refuses everyone. It may
therefore campaign while the change is uncommitted, without its own vote. This decided 634 of 500,532 simulated elections.

A removed member whose known voters have all been removed as well cannot learn of its removal, and keeps asking them
(22 of the first 2,000 seeds did not become idle; the four examined were this case). The core cannot fix that: the host
deletes such replicas, and the simulator does the same.

## Bugs that the tests found
- Compaction overtook a learner whose append was being coalesced, and no probe followed (47 of 2,000 seeds).
- Each probe raised the sequence that the member had to acknowledge, so probing never ended on a link slower than the
  probe interval. Random runs missed it because healing removed all latency; they now keep up to 50 ms per hop.

## Simulation
50,000 seeds passed: 37 million entries, 438 million messages, 1.26 million snapshots and 1.6 million leases, in 158 s on
4 cores. To repeat it: `mvn -pl raft verify -Draft.firstSeed=100000 -Draft.seedCount=50000`.

Deliberate bugs, and the number of failing seeds among the 1,000 that `mvn verify` runs:

| Bug | Seeds |
|---|---|
| Leader never steps down (seen as an expired timer) | 581 |
| Reads before the first commit of the term | 495 |
| Half of an even number of voters is a quorum | 400 |
| Two configuration changes pending | 127 |
| Appends omit the lease horizon | 111 |
| No drift margin | 96 |
| Read responses accepted across a restart | 96 |
| Restart forgets the lease horizon | 23 |
| A read reuses an earlier confirmation | 10 |
| Messages sent before the vote is durable | 2 |
| Entries acknowledged before they are durable | 1 |
| A non-voter counts its own vote | 1 |
| Entry of an earlier term committed by counting | 0 |
| Votes omit the lease horizon | 0 |
| No wait for a removed holder | 0 |
| A snapshot drops a matching suffix | 0 |

Random faults missed the last four; a scripted test fails for each of them.
