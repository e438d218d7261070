# Where the time goes on 1,000 nodes

**Question.** On one machine a query costs 75 to 200 us of CPU time, and on 1,008 nodes it cost 2.4 ms. What takes the difference: messages per query, their
price without batching, periodic work, or the test network? One machine cannot answer that, because it has neither 1,000 peers per node nor 2,000 clients.

**Second question.** Which changes lower the price of a message on 128 separate one-core machines, where each wake-up finds cold caches and every packet needs TLS?

**Third question.** Do 1,000 node cores serve 250,000 queries/s from 2,000 clients after these changes, and do congested generator machines now recover?
