# Slow scrolls made the gets of other collections fail

Found by a tester (a model). On a node with 512 MiB, six callers scrolled a collection of 64 ID shards with a slow filter. In another collection, gets and searches by id waited 5 s and got 429, as did scrolls.

**Cause.** Each page reserved its largest reply, 640 KiB, when it was admitted, and held it while it waited for a thread. A hundred waiting pages filled the account, which gets shared.

**Options.** A separate account for gets alone would have left cheap scrolls failing. Releasing the reply's memory only when a page turns out to be slow would let a burst of new pages fill the account.

**Fix.** A page reserves its reply only when it starts to run. One that has exceeded a work limit moves its remaining 64 KiB to an account for slow pages, and is refused if that is full. Gets have their own account.

**Result.** In one run of 20 s beside the six callers, every get, search by id, scroll and count of the other collection succeeded. The slowest get took 0.2 s, and the slowest scroll and count 1.9 s.

**Cost.** Three shares of an eighth of the heap replace one. The ceiling for requests still bounds their sum.

**Test.** `ExpensiveReadTest.slowScrollsLeaveMemoryForGetsAndCheapScrolls`.
