# A fixed client declared a field on another collection

Found by a tester (a model) of 0.7.0. After its collection was deleted and the name was used again, a client from `fixCollection()` described the new collection, and declared a field on it, which cannot be undone.
Its first `get` after it had learned of the deletion failed with `UNAVAILABLE` instead of `NOT_FOUND`.

**Cause.** Both catalog requests hold only the name. Only calls to a leader turned the redirect of a deleted ID shard into the deletion.

**Options.** A collection id in the request would need a new message, and would not protect a client of older nodes.

**Fix.** `describeCollection` compares the id. A declaration makes that check after each new start version; the directory already restarts a declaration whose name has changed since that version.
Calls to leaders and to replicas share the conversion of the redirect.

**Cost.** One more read of the directory for each declaration of a fixed client.

**Tests.** `WholeCallTest.fixedClientIgnoresTheCollectionThatHasTakenItsName` and `fixedClientGetsNotFoundOnceItHasLearnedOfTheDeletion`.
