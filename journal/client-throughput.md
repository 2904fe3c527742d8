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

## What limits them now

- A file's phases run in sequence, because nothing may be sent before the whole file is valid. Sending starts slowly: the client's windows need about 4 s to reach 100,000 a second.
- An ISO 20022 message is parsed on one thread, which takes half of its time. Three quarters of that is the XML parser and the schema's classes.
  Parsing it on several threads needs a replayable event stream, or several passes over a file that can change between them. Not built.
- A file is held in memory, and the command asks for 4 KiB of heap for each row.
- A callback that runs a statement adds a round trip to the database for each order or event.
