# Payment files and relays at high rates

## The problem

The targets are 500,000 rows of a file in 20 s, and 10,000 orders a second through a relay on PostgreSQL. Nobody had timed either.
`scripts/benchmark-clients` does that against four replicas on `reference`, with a local PostgreSQL that syncs its disk. Only the links between replicas are delayed, and the relays' callbacks run no statement.

The first run took 67 s for the file, and the relay settled 568 orders a second.

## What each change gained

One run each, on a machine with a load average of 45 to 70, so small differences mean nothing.

| Cause | Change | Before | After |
|---|---|---|---|
| The keys of a file were looked up in 123 chunks, one after another. Each waits twice for a quorum's confirmation. | 16 chunks at a time, now 32 | 67.5 s; a repeat 34.9 s | 21.5 s; 13.9 s |
| A regular expression was compiled for each integer, and another ran over each id of the results. | Compiled once; skipped for plain text | 21.5 s | 15.6 s, on less loaded cores |
| Each result was one `UPDATE`. It took 1.7 ms, which fits a scan of all open orders through the index by state. | One batch, with a condition that only the primary key can serve | 568 orders/s | 18,600 |
| `addOrder` takes about seven round trips under the gateway's lock. | `addOrders` | 2,600 orders/s | 25,300 |
| The feed relay ran a `SELECT` and an `INSERT` for each event. | One query by height, and one batch | 8,900 events/s | 36,500 |

The first `addOrders` looked keys up with `IN` and 100 values, and reached only 3,100 a second, probably because PostgreSQL keeps the plan that it made for the empty table.
A `UNION ALL` of single lookups gave the figure above. The plans were inferred from the times, and not read with `EXPLAIN`.

Three more changes were not timed apart: rows are parsed and formatted on several threads, `FindPayments` uses multiproofs, and the accounts of a file with over 64 debit accounts
outside the genesis are listed once instead of read one by one.

## All changes together

An idle machine with 32 AMD EPYC cores, old and new alternately. The old code got smaller cases to save time. Each figure includes its client's cold start, so the ratios overstate the gain, most of all for the feed.

| Case | Before | After |
|---|---|---|
| CSV file | 100,000 rows: 18.3, 15.3, 15.7 s | 500,000 rows: 14.3, 13.8, 13.6 s |
| The same file again | | 9.8, 9.2, 9.3 s |
| pacs.008 of 500,000 transfers | | 27.3, 29.0, 27.6 s |
| CSV file of 2 million rows | Refused | 29.6, 27.5, 29.1 s, in 4.4 GiB |
| Orders settled a second | A backlog of 10,000: 659, 729, 622 | 200,000, while they are added: 22,200, 21,300, 20,500 |
| Orders added a second | 698, 753, 650 | 28,400, 26,500, 23,300 |
| Events booked a second | 50,000: 2,210, 2,340, 2,470 | 300,000: 42,500, 40,700, 37,100 |
| Events a second of a feed that catches up | 100,000, without multiproofs: 55,000, 66,000, 64,800 | 1 million: 464,000, 428,000, 415,000 |

## What limits them now

- A file's phases run in sequence, because nothing may be sent before the whole file is valid. Sending starts slowly: the client's windows need about 4 s to reach 100,000 a second.
- The XML parser of an ISO 20022 message is one thread. It was a quarter of the reading; it now records each transaction's events, and other threads check and map them.
  On 5 cores, alternately, reading 500,000 transfers took 25.2, 25.1 and 25.8 s before, and 12.6, 10.2 and 12.4 s after, for 15% more CPU. Several passes over the file were rejected, because it can change between them.
  Formatting the pacs.002 on several threads took it from 1.5 to 0.8 s, in three alternating runs. With the four replicas on the same 5 cores, a new file then took 21.4 s, and a CSV file 19.1 s under a profiler; one run each.
  Both readers gave the same payments or errors for 3,914 mutated examples, except that an error now names the line of its tag instead of the next event's.
- A file is held in memory, and the command asks for 4 KiB of heap for each row.
- A callback that runs a statement adds a round trip to the database for each order or event.
