# Python's retry repeated the first change of a name

**Found by** a tester (a model). The response to the `set_alias` that created an alias was lost. Another client switched the alias, and the retry switched it back. A first `create_collection` likewise created a deleted
collection again, and a retried `declare_field` through an alias declared the field in both targets.

**Cause.** The first change of a name needs no token, so that `curl -X PUT` works without `-L`. Its retry therefore had no start version, and looked like a new change.
The declaration had a second cause, in the directory: after a switch it always started again, even if it had taken effect in the former target.

| Option | Decision |
|---|---|
| Raise `OUTCOME_UNKNOWN` if an attempt without a token was unanswered | A change would fail whenever its node does. |
| Redirect every first change | It breaks `curl -X PUT`. |
| Python resolves the alias, and declares by the collection's own name | The directory could no longer refuse a late declaration after a switch, and Java would keep the mistake. |
| **The header `Coppice-Require-Token` rules out an effect without a token** | Chosen. The gateway sends a negative proven version, so the change passes through the same steps as any later one. |

A declaration whose name has left a collection with that field since its start now finishes there.

**Cost.** One more round trip for Python's first change of a name.

**Tests.** The three `test_retried_*` of `test_overlapping_changes.py`.
