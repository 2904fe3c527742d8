# A long history and a long fork

Start-up, memory, lookups and recovery must not grow with the log. The figures are in
[the manual](first-version-figures.md#with-a-long-history). The runs before ["On separate machines"](#on-separate-machines) shared a 32-core machine with other clusters, builds and tests.

## Generating history

20 GB is 165 million signatures, and ordinary signing does a scalar multiplication for each.

- **A fixed nonce.** With r = a, R is the public key and S = (k + 1)a: one SHA-512 and one modular product. The
  signature verifies with the library's verifier, which a test checks for every entry of a small history. It discloses the key, which
  is acceptable only because test keys come from a seed in `cluster.json`. The gain was not timed by itself.
- **A pipeline.** 128 blocks are signed concurrently while one thread executes and stores. That thread is the limit on a loaded machine:
  0.5 GB took 9 s at a load average of 95, and 20 GB took 439 s at 80 to 200. At idle priority, 5 GB reached 15% in three minutes.
- **The snapshot lies 500 MB below the tip.** With the snapshot at the tip, a restart executes nothing and looks faster than it can be.
- **Balances.** A second generator drew Zipf transfers and gave the checker a file of balances. Transfers that cancel in pairs need no such file, so it was dropped.

### With a payment index

A generated history had no payment index, so each of 31 replicas would have read 200 GB from the store before its first vote.

| Option | Verdict |
|---|---|
| Build the runs on the store's machines, and download them | 17 GB to each of 31 machines is 7.5 minutes at 300 Mbit/s. |
| **Compute them on each replica's machine** | Chosen. Ids and positions follow from the height, and the headers from the block index. A run of 133 million keys took 26 s on one core, in a heap of 1 GB, and the six large ones are written in parallel. |

`GeneratedRuns` uses the node's writer, and a test compares its digests with those of an index that was built from blocks. The generator takes each header's horizon from the ledger, so a history can be longer than its retention.

**A store of several machines must be rehearsed on several addresses.** The rehearsals had one. In three network namespaces, all 661 MB that one gateway wrote went to another machine, because SeaweedFS prefers only volumes that exist.
Each machine now creates its volumes at the start, and all 661 MB stayed local.

**Wrong figure.** `history_bytes` counted 146 bytes a transfer, but a batch stores 110. So 200 GB would have been 151.

Rehearsals with 4 replicas and the real store, one run each. All checks passed, and a repeat of the oldest retained key got its old receipt.

| History | Shows |
|---|---|
| 3.4 GB in the store, 61 million keys, 60,000 a second on 16 cores | A lookup by id took 22 ms (p99 62 ms). One replica voted 5.7 s after its start. After all were killed, writes resumed in 5.5 s. |
| 507,000 blocks and 3,369 segments, as in 200 GB, but with four transfers in each block | The block index has 241 MB in 9 tables, and a node listened after 3.0 s. No step of its start grows with the blocks. |

**An empty replica** read each fetched run, to build its filter, before it requested the next, and each download began with two requests. Now up to two runs are read while the next arrives, and the window carries over.
Behind a limit of 300 Mbit/s, beside 20,000 transfers a second, 1.04 GB came at 84% of the link's rate, and runs of 150 MB at 90%. The earlier version was not timed.
At 60,000 a second the live batches need about a sixth of such a link. The effect on the other banks' p99 was not isolated: the phase before the fetch was disturbed.

### The tools

On 8 cores, from the store on the same machine:

| Command | Before | After |
|---|---|---|
| `log verify`, entries a second in its first 20 s, alternating | 12,500 and 13,300 | 114,000 and 109,000 |
| `backup create` | | 2.6 segments, or 155 MB, a second |

`verify` checked one block at a time, in parallel only over its batches, and a generated block has one. So a real log gains less. It keeps the library's verifier, at ten times the node's cost, because an audit should not share that code's faults.

### Statements

A statement read from its start to the last checkpoint, because no replica kept an older balance.

| Option | Verdict |
|---|---|
| Compute forward from the genesis when that is shorter | It only halves the worst case. |
| Filter by account on the replica | `f + 1` replicas would still read every later block. |
| Keep certified snapshots at agreed heights | Retired keys can certify any old state, so `f + 1` replicas must confirm the root anyway. But replicas skip different checkpoints, and would all write at once. |
| **Each replica keeps the accounts of its own checkpoints, one for each 64 times their length of log** | Chosen. The client computes the closing balances back from each replica's next one, and `f + 1` results must be equal. The list's completeness had that trust already. |

The files are derived, so they have no repair and no backup. A replica without one is read up to the last checkpoint, and the statement then waits for it.
The scan beyond the period is at most about 5 GB with 10 million accounts, and 100 GB with 200 million.

After 4.9 million transfers among 200,000 accounts, ten early blocks of one account took 9.6, 8.7 and 8.8 s before, and 6.7, 6.8 and 6.8 s after, alternately and with the JVM's start.
All accounts of ten later blocks took 7.3 and 4.1 s. The outputs were equal, and the four replicas had kept three different sets of heights. No longer history was timed.

### An old payment, and a restart

With 200 GB, a lookup took 161 ms on separate machines, and one restart 10.7 s. Neither was improved. On one machine, with 2 GB in the store:

- A lookup took 27 ms. It makes one request, of 455 KB on average, and none for the index or the proof.
  **Wrong guess:** SeaweedFS fetches a whole chunk of its own for a range. Its volume server sent the same 455 KB.
  So the rest is the network's: the test store calls its metadata server and a volume server on two more machines, and each connection may need a slow start. That was not measured.
  Reading only the payment's 64 KB would need each archived block's subtree roots and batch offsets on the local disk, about 0.25 bytes a transfer. It would not save the store's own round trips. Not built.
- A start made no request to the store, and 2.3 GB of cached filters loaded in 0.8 s on 5 cores. So neither explains the 2.8 s between the two single runs with and without the store.
  Loading the filters beside the log's recovery would save at most 0.4 s. Not built.

## Comparing sizes on a noisy machine

Consecutive runs gave `recovery_s` 3.8 at 0.5 GB and 15.8 at 5 GB, which looked like growth. The replica had used about 1 s of CPU in those 10 s, so it was waiting, not working.
We then ran 0.5 GB and 20 GB at the same time, with `cluster play` and one start time: 2.0 and 2.2 s, and when starved 18.4 and 16.0 s. Nothing grew.

Failed runs: clusters at idle priority committed almost nothing and were stopped. So were one empty-replica run at a load average of 200, one short fork at
10,000 a second, and a first start of the 31-replica fork. One `lookup` run overlapped the scenario's restart and gave no figure.

## Backfill

The backfill requested the 65,536 entries below the lowest stored block, and moved on only when that block arrived. The slowest peer's round trip set the rate: 8 MB in 0.28 s, 29 MB/s.
Now the limit counts missing entries only, within a window four times as long: 51 MB/s, on a more loaded machine. That is one run each, not alternated.

More outstanding bytes would be faster. They would also take the 16 request slots that catching up with the live chain needs, and queue ahead of live batches. Not tried.

## Corrupt blocks

Retries and event feeds already had a corrupt block fetched again. A receipt query did not: it answered "unknown" until something else read the block.
The repair now sits in the block source of the gateway's result reader.

## A long fork

| Phase | 7 replicas, 2 on each side | 31 replicas, on about 10 cores |
|---|---|---|
| Fetch the other branch and decide | 16 s | about 55 s |
| Roll back, apply and replay | 11 s | about 30 s |

- With 7 replicas, about 5 s went to headers, which are fetched backward, 2,048 in each round trip. Blocks came at 20 MB/s, because only two peers held them and each serves two requests.
- One of the four honest replicas lagged by 23 s. It missed the replay and fetched the replay blocks in full, which doubled its `resync_bytes`.
- Live heap was about 120 MB after eight minutes of the fork. It was not sampled during the recovery, which ran within the fixed heap of about 1 GB.
- **Wrong guess.** Each rollback step resets the downloads, so we expected header walks that are quadratic in the fork's length. A profile of a fork of 800 blocks showed only execution and replay, and the long forks' rollback took seconds.
- **Open.** After the 31-replica recovery, receipts came at tens to hundreds a second, with bursts of thousands, while 360,000 or more transfers were pending. Gateways reported receipt timeouts and
  overload refusals. Tasks were waiting for a processor about 85% to 98% of the time, and the machine then ran out of memory, with 11 GB in the load generator. We could not tell starvation from a collapse caused by retries.
  The gateways' record was truncated, and the checker did not finish on it in the time left.

## Figures from the shared machine

Seven replicas unless stated, 700 gateways and 2,000 transfers a second (5,000 in the long forks), one run each. The runs of a pair ran at the same time. Both runs of pair B
failed with pending transfers when another job took the processors.

| History | Load average | Restart to voting | Lookup p50 / p99 | `recovery_s` | `resync_bytes` / divergent suffixes | Live heap | Peak RSS |
|---|---|---|---|---|---|---|---|
| Target | | 15 s | p99 20 ms | within 20% | 1.5 | flat | flat |
| 0.5 GB, pair A | 44 to 73 | 4.7 s | 4.4 / 17.0 ms | 2.0 | 0.62 | 147 MB | 1,090 MB |
| 20 GB, pair A | 44 to 73 | 4.7 s | 5.2 / 18.9 ms | 2.2 | 0.64 | 148 MB | 1,089 MB |
| 0.5 GB, pair B | 30 to 120 | 4.4 s | 4.3 / 6.1 ms | 18.4 | 0.55 | 143 MB | 1,088 MB |
| 20 GB, pair B | 30 to 120 | 4.3 s | 5.2 / 9.0 ms | 16.0 | 0.63 | 142 MB | 1,081 MB |
| 0.5 GB | 80 to 110 | 5.4 s | 5.3 / **22.7 ms** | 3.8 | 0.60 | | 1,078 MB |
| 5 GB | 55 to 110 | 6.0 s | 4.7 / 12.3 ms | 15.8 | 0.57 | 163 MB | 1,083 MB |
| 5 GB | 114 to 217 | 10.2 s | not measured | 3.0 | 0.60 | 151 MB | 1,087 MB |

| Version | Load average | Votes after (target 60 s) | Backfill | p99 before / during / after |
|---|---|---|---|---|
| Current | 114 to 217 | 21.6 s | 51 MB/s | 656 / 703 / 518 ms |
| Earlier backfill window | 30 to 50 | 12.5 s | 29 MB/s | 485 / 536 / 533 ms |

| Replicas | Load average | Blocks above the fork | Recovery (target 120 s) | Backlog cleared | Most fetched by one replica | Peak RSS |
|---|---|---|---|---|---|---|
| 7, 3 malicious | 100 to 180 | 15,734 displaced | 27.3 s | 48.4 s | 408 MB, of 463 MB divergent | 1,414 MB |
| 31, 14 malicious (`scenarios/fork-long.json`) | 120 to 300 | 11,164 displaced, 9,986 surviving | all 17 writable after 85 s | **never** | 301 MB | 1,170 MB |

## On separate machines

**The backfill** now keeps 32 MB outstanding in [windows that follow each peer's latency](recovery-speed.md), and reads its blocks back off the core thread. Seven replicas
moved 5.15 GB in 36.8 s, start included, against 51 MB/s before on another machine. Six peers may serve 200 MB/s together. The two changes were not timed apart.

**The first long fork at 60,000 a second failed**, with 13,732 displaced blocks. Writes resumed after 130 s, and then about 600 receipts a second came while 3.2 million transfers
were pending, until we stopped the run. So the open question above was a collapse, not only starvation. Profiles showed four causes:

| Cause | Cost | Fix |
|---|---|---|
| Gateways present receipts of many displaced blocks. Each started a download that checked all its ancestors in the index. | 40% to 85% of the core thread's work, in steps of seconds; views failed. | Downloads of one branch share the stored prefix. |
| Each finished download made the gateway server list every displaced header again. | 0.3 cores | It first checks whether a known branch covers the certificate. |
| The repayment index held 384,000 payments in hash maps, and their keys' hashes collided. | About 70 MB, and 40% of the replay's execution | Primitive arrays with a seeded hash, and bit masks for unresolved numbers. |
| Receipt lookups passed every block through the 55 MB cache. | A full collection every 1.5 s | A long sweep bypasses the cache. |

The second run had all four fixes, a new lookup sweep, 60 ms blocks and at most two honest replicas on a machine, so their separate gains are not known. It recovered in 82.6 s.

**Wrong guess.** The heap was taken to be full of the repayment index. A histogram showed 70 MB; the collections came from short-lived blocks that were promoted.

**Open.**

- In the second run, 4% of the backlog made almost no progress for 70 s. One replica was about 260 blocks behind after the recovery; whether that was the cause is not known.
- A feed needs minutes for the reversals of such a fork, because it looks up each entry in the index. The run failed on that. Its drain was 180 s instead of the scenario's 300, and it was not repeated at that rate.
- In the first history runs, `lookup` overlapped the restart and gave no figure, and one later run ended before its lookups did.

## A fork of over 10,000 blocks

With a block every 60 ms, ten minutes give fewer than 10,000 blocks, so the scenario's fork now lasts 660 s. One run with the full drain passed every check.
It ran at 30,000 a second, so each feed had half as many displaced transfers and 120 s more: it does not show that the failure at 60,000 is gone, and the feed's code was not changed for it.
The slowest transfer took 126.7 s, and the backlog of about 1.5 million cleared 84 s after writes resumed.

## A dedicated machine

Restarts took 12 to 24 s and the lookup p99 was 44 to 49 ms with 7 or 8 replicas on a machine. With the measured replica alone, both met their targets at every size.
That test changed four things at once: dedicated cores, a committee of 4, the default collector and heap instead of the options for shared machines, and 2,000 warm-up lookups at one replica instead of about 65.

**Wrong assumption.** We took the scenario's restart to execute over 500 MB. But the first start finds its snapshot 500 MB below the tip, so a new one is soon due: in all four
runs whose directory we listed, it was saved within 15 s. The restart then executes only the 1.2 million transfers of the load, about 150 MB. The runs with 31 replicas were
not inspected and probably did the same. We noticed during the first runs and deleted the newer snapshot before each second run's kill; at 0.5 GB that left none.

After the lookups at replica 0, the unmodified `lookup` read from all four replicas, three of which shared 4 cores:

| History | First run, p50 / p99 / maximum | Second run |
|---|---|---|
| 0.5 GB | 7.1 / 17.8 / 40.4 ms | 5.1 / 12.8 / 28.0 ms |
| 5 GB | 6.5 / 18.7 / 26.0 ms; the last 9 s without load | no result |
| 17 GB | 7.7 / 18.4 / 191.4 ms | 6.5 / 16.4 / 209.5 ms |

So three replicas on 4 cores also met the target, narrowly, which leaves the warm-up as a possible cause of the earlier miss.

**Failed measurement.** In the second 5 GB run, the 4,000 lookups at replica 0 had not finished after 98 s, against 25 to 42 s in the other runs, and failed when the replica stopped at the end.
So they averaged over 20 ms. The load machine had 45% to 60% steal time, against an average of at most 2% in the other runs, and the transfer p99 was 1,040 ms instead of about 600.
Replica 0's machine was about 88% idle. The run was not repeated.
