# A group with many random terms counted as rebuilt

**Found** by a model that read the code, and confirmed in the simulator with an injected term.

**Symptom.** With `--trust-disks`, a term reaches bit 32 after about 8,192 elections. An ID shard then counted as rebuilt. From the code, it would
refuse a `client_id` without a token while its session clock was under 30 minutes, and a recovery could take a filled shard without a write for unfilled.

**Cause.** A rebuilt group's first term is its placement version shifted by 32 bits, and `GroupReplacer` read that version back from any term.

**Fix.** Each rebuild raises the placement version by 1,000, also in 0.5.0. `getMinReplacementVersion` uses that gap, so a carry of up to 999
changes no answer. That is about 8 million elections of one group, beyond which a rebuild's first term would not exceed the old terms either.

**Test.** `HighTermTest`.

**Cost.** None.
