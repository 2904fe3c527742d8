# A long history and a long fork

Start-up, memory, lookups and recovery must not grow with the log. The figures are in
[the manual](../docs/performance.md#with-a-long-history). Every run shared a 32-core machine with other clusters, builds and tests.

## Generating history

20 GB is 165 million signatures, and ordinary signing does a scalar multiplication for each.

- **A fixed nonce.** With r = a, R is the public key and S = (k + 1)a: one SHA-512 and one modular product. The
  signature verifies with the library's verifier, which a test checks for every entry of a small history. It discloses the key, which
  is acceptable only because test keys come from a seed in `cluster.json`. The gain was not timed by itself.
- **A pipeline.** 128 blocks are signed concurrently while one thread executes and stores. That thread is the limit on a loaded machine:
  0.5 GB took 9 s at a load average of 95, and 20 GB took 439 s at 80 to 200. At idle priority, 5 GB reached 15% in three minutes.
- **The snapshot lies 500 MB below the tip.** With the snapshot at the tip, a restart executes nothing and looks faster than it can be.
- **Balances.** A second generator drew Zipf transfers and gave the checker a file of balances. Transfers that cancel in pairs need no such file, so it was dropped.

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
