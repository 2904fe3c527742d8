# Latency after payment ids

## Problem

At 60,000 transfers a second, format version 4 may raise p99 by 20 ms. It raised it by about 100.

All runs are `zinnia-testbed run` on a quiet 32-core machine: 7 replicas, 4,000 gateways, 10 million accounts, the reference
WAN and Zipf 1.0. The two versions alternate. Latencies are p50/p99 in ms, and CPU is in microseconds for each transfer and replica.
The pauses come from `ZINNIA_REPLICA_JAVA_OPTS=-Xlog:gc:file=...`.

| Series | Warm-up and duration | Version | Latency | CPU | Replicas with a full collection |
|---|---|---|---|---|---|
| 1 | 30 s, 30 s | 3 (a852eaac) | 385/545, 366/513, 367/513 | 22.0, 20.3, 20.2 | Not logged |
| | | 4 (a57e916e) | 418/739, 397/591, 423/612 | 22.9, 21.3, 21.9 | Not logged |
| 2 | 20 s, 20 s | 3, leaders 2, 2, 1 | 413/527, 403/504, 366/514 | 21.5, 20.5, 20.6 | None of 4 examined |
| | | 4, leaders 5, 6, 6 | 371/515, 378/532, 379/533 | 22.2, 21.8, 22.0 | None of 4 examined |
| 3 | 30 s, 30 s | 4 (dba2cde5) | 395/776, 425/683, 388/651 | 21.5, 22.2, 21.7 | 4, 7, 7 |
| | | 4 with the change | 374/520, 381/545, 389/544 | 21.4, 21.8, 22.9 | 0, 0, 0 |
| 4 | 30 s, 30 s | 3 | 367/511, 365/513, 362/505 | 20.3, 20.0, 19.6 | 0, 0, 0 |
| | | 4 with the change | 371/520, 382/542, 374/527 | 21.0, 22.1, 21.2 | 0, 0, 0 |

## Cause

The shorter runs of series 2 hardly showed the loss, but their heaps after a collection had grown to 750 to 900 MB, against 470 MB
in version 3. The old generation has about 950 MB. In series 3 it filled within the minute of load, and the full collection took
150 to 260 ms. Replicas fill at the same rate, so these pauses came within seconds of each other.

The payment index keeps its newest keys in a table of about 22 MB, and started a new one every 4.4 s. Replicas that share a machine
use the parallel collector and promote whatever survives two collections, so each table became garbage in the old generation.

## Options

| Option | Verdict |
|---|---|
| **A saved table passes its arrays to a later one** | Chosen, and the only change. The median p99 fell from 683 to 544 ms (series 3). The heap grows by 3 MB a second instead of about 12. |
| Tables in native memory | Not built. `KeyList` also serves queries, pages and merges, so the change is much larger. |
| A larger heap or tenuring threshold in the testbed | Not tried. The first only moves the pause past the end of the run, and the second copies each table several times. |

Lookups take no lock, so one can still read a table that is being reused. It checks the table's flag afterwards and starts again.
Without that check, `answersConcurrentLookupsInTablesThatAreBeingRecycled` fails. An idle replica keeps one spare table.

## Wrong guesses

- **Another leader.** The key seed is random and the leader depends on the chain id. Leader 2 adds about 40 ms to p50, but series 2
  shows no such effect on p99. A fixed key seed did not give both versions the same leader, so series 3 and 4 were built without
  the chain id in `LeaderSchedule`. Bank 1 led all of their runs.
- **The index's syncs, a wait in the intake, pending lookups, the client.** None was measured alone. Together with everything
  else, they cost at most the remainder below.

## What remains

- p99 is 15 ms higher by the medians of series 4, and 24 ms by the median of all six runs with the change. The target is met
  narrowly or missed narrowly: those runs range from 520 to 545 ms.
- A young collection of about 11 ms comes every 1.3 s instead of every 1.9 s. The source of that allocation was not found.
- Both versions still promote about 3 MB a second. By extrapolation, this heap gets its first full collection after about 3 minutes
  in version 4, and 3.5 minutes in version 3. No run was that long.
- A replica that is alone on its machine has other JVM options, and was not measured.
