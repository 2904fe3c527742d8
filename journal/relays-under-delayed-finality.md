# The relays' heap while finality is held back

**Question.** An order stays open until it is final. Does a relay's heap level off if finality stops for ten minutes, and do cancels still get through?

**Method.** Four replicas, PostgreSQL and two hosts ran as separate processes on four shared cores. Each host ran both relays with `-Xmx256m`, and the two added about 390 orders a second; 1% had a deadline within 2 s, and 1% a cancel request. One replica was killed for ten minutes, which stops finality but not writes.
Each minute, the newest open order got a cancel request, and was looked up 8 s later. The live heap was read after a full collection. One run.

| Minute | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 |
|---|---|---|---|---|---|---|---|---|---|---|
| Open orders, thousands | 24 | 47 | 70 | 92 | 116 | 139 | 162 | 185 | 208 | 232 |
| First host, MiB | 46 | 45 | 53 | 52 | 55 | 47 | 54 | 56 | 64 | 49 |
| Second host, MiB | 44 | 45 | 51 | 53 | 53 | 59 | 49 | 53 | 54 | 50 |

The window of 32,768 orders was full in the second minute. From then on, each of the nine cancels was saved within its 8 s. In the first minute, the order had been paid before its cancel.
44 s after the replica's restart, all 233,000 orders were finished, each with one callback. The books had all 228,754 payments, and reconciled without a difference.

**Limit.** A saved cancel holds its slot until it is final too. After 32,768 of them in one such outage, further cancels wait in the table. The run had 4,246.
