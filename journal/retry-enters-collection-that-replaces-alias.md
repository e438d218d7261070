# A retry entered a collection that had taken an alias's name

**Found by** a tester (a model). An upsert through an alias was stored, and its response was lost. The alias was deleted, and a collection of that name created. The retry stored the rows there too.

**Cause.** The gateway and the Java client asked a name's former targets only if it was an alias at the time of the retry.

**Fix.** They ask whenever the name may have former targets. No other option was built.

**Cost.** Each write that may be a retry scans the cached collections, and fetches the map if that is older than the collection. A collection with a former alias's name [depends on its former targets](undated-retry-follows-alias.md) as the alias did.

**Tests.** `test_retry_does_not_enter_a_collection_that_has_taken_the_name_of_the_alias`, and its counterpart in `WholeCallTest`.
