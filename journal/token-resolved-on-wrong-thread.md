# A write got 500 beside the deletion of a collection

**Found by** a tester (a model). It showed once in 1,015 creations, as "called on thread http-io". The cause is from reading; the race was not reproduced.

**Cause.** The gateway checked that a token needed no message, and then called the general method. A deletion between the two made that method ask the ID shards from the wrong thread.

**Fix.** The thread-safe path is a method of its own, which cannot send.

**Cost.** None.

**Test.** None forces the race.
