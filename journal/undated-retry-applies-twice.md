# A retry without a date applied twice

**Found by** a tester (a model), in two forms. An HTTP caller repeated `client_id` and `sequence` with only a new token, 125 s and 25,500 other clients after its first
attempt, and a deleted point came back. After a lossless `recover`, a repeated sequence 1 replaced sequence 2; 0.6.0 had refused it.

**Cause.** The shard asked whether it had forgotten a request only if the caller said that it was a retry, by [naming its first token](expired-sessions.md). That was optional.
A Java caller that repeats a `WriteIdentity` in a new call had the same gap.

| Option | Result |
|---|---|
| Refuse every undated `client_id` once any session is forgotten | Complete, but every 0.7.0 Python client and every `curl -L` with a `client_id` would stop for good on a cluster that has had 2,080 clients. Not built. |
| Carry the first date in the token of a 409 | Covers no caller that follows redirects, and makes the first write of an idle client unknown. Not built. |
| Copy the sessions from a surviving replica in `recover` | The survivor may lag, so it proves nothing. Not built. |
| **A Bloom filter of the last request of each expired session** | No false negatives at any age. The key includes the sequence, so an idle client's next write passes. |

**Fix.** A request with a caller's identity and no session gets an unknown outcome if the filter has it, or if the shard was rebuilt within the retention of 30 minutes.
A `client_id` that starts with `dated-` promises dated retries, and is neither checked nor added. The Python client and the importer use that prefix. It needs no new message, so it also works on nodes of 0.7.0.

**Cost.** 4 bytes per expired session, at most 1.3 MiB per shard, in snapshots from feature level 5 on. By the formula, a full stage has 0.9 false positives in a million; a last stage of 1 MiB
has 0.03% after 500,000 sessions and 4% after a million. Callers with another `client_id`, among them Python 0.7.0, cannot write to a rebuilt shard for 30 minutes instead of 2.

**What remained.** An undated retry that comes over 30 minutes after a rebuild counts as a new write. Nothing distinguishes it from a new client, so the only other rule refuses those clients for good.

**Tests.** `ExpiredSessionTest.undatedRetryOfAForgottenWriteDoesNotUndoADelete`, `RebuiltShardClientTest.undatedRetryDoesNotApplyAgainAfterTheLossOfItsSession`, `SessionTableTest`.

## Later than 30 minutes after a rebuild

A rebuilt shard cannot tell a new client's first write from a retry. It can tell a client's *second* write: the caller sends one write at a time, so an attempt of sequence `s` from after the repair shows that
no lost session had a higher one.

| Option | Result |
|---|---|
| Copy the sessions from a survivor whose last version is at least every cell's watermark | Free where it applies, but not if the survivor lags or is lost, so it needs the last rule too. Not built. |
| Keep a filter of undated clients in the cells | Complete, but new state in every handoff and rebuild. Not built. |
| Exempt the Python client of 0.7.0, which dates its retries | Its id is a plain UUID, and it sends no header of its own. Not built. |
| **Answer the first sequence as unknown, and accept the next** | No new message or stored field |

**Fix.** The leader remembers the highest such sequence of 2,048 clients, in memory. The attempt's date must have the latest repair's version, so a delayed copy of an earlier write proves nothing.
An unknown outcome now has a token, from which a Java client learns that version. The first 30 minutes are as before, and so also cover a caller that goes back to earlier sequences.

**Cost.** On a rebuilt shard, the first write of every new `client_id` without `dated-` is unknown, for good, and so can be its second after a leader change. That includes each new Python client and importer of 0.7.0,
whose users should upgrade after a `recover`.

**What remains.** A caller that breaks the rule of increasing sequences, and repeats first an old one and then its last, over 30 minutes after the repair.

**Tests.** The former expected failure, and `RebuiltShardClientTest.onlyAnAttemptFromAfterTheRepairAdmitsTheCallersNextSequence`. It was not run on real processes, where it takes over 30 minutes.

**Repairs before the upgrade.** A tester (a model) found that these rules also apply to a shard that 0.7.0 has rebuilt, and that its 30 minutes can start again, because an idle shard's clock stands still in 0.7.0.
A retry across such a repair is just as unsafe, and no stored state tells which release has rebuilt a shard. So the rules stay, and the changelog has the upgrade step.
