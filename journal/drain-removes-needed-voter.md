# A drain removed voters that the majority needed

A tester (a model) of 0.7.0 saw it once: two drains began just as two other nodes of five were killed, and the directory lost its majority although three
nodes ran. In the simulator it showed in four of four seeds.

**Cause.** The planner lets a draining voter go if three others are healthy by their last reports. The leader then checked that a majority of the remaining
voters was *responsive*. But an idle group sends nothing, so a dead voter stays responsive until it has ignored a message. The new configuration, four
voters of which two were dead, took effect when it was appended, and could never commit.

| Option | Result |
|---|---|
| The directory probes the other nodes before it accepts a drain | They can fail while the copies run, and moves have the same window |
| **The leader probes the remaining voters before each removal** | Chosen. Leader transfers already did so, and now share the code. |

**Cost.** One round trip and one poll, 20 ms, per removed voter. Two nodes that fail *after* the probe can still stop a group of four, as at any other time.

**Test.** `VoterCountTest.drainRemovesNoVoterThatTheMajorityNeeds`.
