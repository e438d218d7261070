# Two seeds failed through the simulator's own mistakes

**Found** by a model, with seeds from 40000000 on b719639a.

| Seed | Cause | Fix |
|---|---|---|
| 40023249 | The fault `CORRUPT_LOG` chose an offset in a file's allocated space, which has no bytes. | It chooses among the contents. |
| 40026516 | Of two active voters, one was emptied and the other restarted, which is a known wait. The promotion of the third was in the log but not committed, and `DiskLosses` counted only the latest voters. | It also counts the committed ones, as a quorum does. |

With only these two changes on b719639a, both seeds end with the expected failure `RESTART_BESIDE_LOST_SECOND_VOTER`, and pass all other checks.
