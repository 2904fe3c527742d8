# JVM options for 31 replicas on one machine

**Problem.** The first peak run with the fixed-key verifier saved 26,737 of 60,000 transfers a second. Per-thread CPU
showed why: the optimizing compiler used 4 to 5 cores for over a minute, and the collector's thread 3 to 4 cores in the
kernel, touching heap pages for the first time. On this virtual machine a first touch costs about 10 s for each GB.

**Method.** One run gave four option sets to a quarter of the replicas each, so all saw the same traffic and the same
noise. Figures are means over 7 or 8 replicas of one run. Other builds ran on the machine at idle priority.

## Compiler, at 40,000 a second

| Options | C2 time in the first 45 s | Consensus thread, cores |
|---|---|---|
| Defaults | 18.0 s | 0.52 |
| `MaxInlineLevel=6 InlineSmallCode=700 FreqInlineSize=100` (chosen) | 8.9 s | 0.53 |
| Level 4, 500, 50, one profiled type | 10.4 s | 0.57 |
| The chosen set without uncommon traps | 9.0 s | 0.56 |

`AlwaysPreTouch` moves the page faults to the start, which takes about 10 s longer.

Even so, cold JVMs cannot take the full rate in their first seconds, and a machine at 95% load never clears the backlog. The load
now rises linearly during the first 80% of the warm-up. The measured time is unchanged. A replica on its own machine needs none of this.

## Collector, at 60,000 a second offered

| Collector | Replica CPU, cores | Young pauses |
|---|---|---|
| Serial, 192 MB young | 0.631 | 48-133 ms |
| Serial, 320 MB young with larger survivor spaces | 0.630 | 55-201 ms |
| Parallel, two threads (chosen) | 0.621 | 30-108 ms |
| G1 | 0.662 | 47-177 ms |

ZGC was not tried. The pauses are long for the 25 MB that survive, because the collector competes with 31 busy threads.

## No gain

| Change | Consensus thread, cores, at 45,000 a second |
|---|---|
| None | 0.437 |
| A 240 KB base-point table instead of 6 MB | 0.441 |
| 12 KB key tables instead of 48 KB | 0.439 |
| Sleeping so that the event loop runs at most every 3 ms | 0.414 |

The guess was that TLB misses dominate verification and smaller tables would win. They trade misses for additions evenly.
The sleep saves 5% and adds up to 3 ms to each of a transfer's ten passes through an event loop; it was not kept.

## A second series, at 45,000 and 55,000 a second

The same method, one run for each table. Figures are cores for each replica.

| Options | Consensus thread | Whole process |
|---|---|---|
| None | 0.555 | 0.675 |
| ZGC | 0.639 | 0.847 |
| Compilation thresholds eight times higher | 0.597 | 0.729 |

| Options | Consensus thread | Optimizing compiler |
|---|---|---|
| None | 0.534 | 0.043 |
| Thresholds three to four times lower | 0.528 | 0.036 |
| Huge pages for `malloc` | 0.533 | 0.040 |
| Netty's pooled allocator, without bounds checks and leak detection | 0.541 | 0.041 |

None was kept. The lower thresholds were committed and then reverted: the gain is within the noise, and code that runs once for each block then reaches them after 90 s, during the measurement.

**Thread priorities** were kept. With the collector above the replica's threads, young pauses fell from 78-90 ms to 20-34 ms, in a run that also had
[balances in place](ledger-state.md), so the separate gains are not known. State hashing and index writes run below. A low priority for the compiler was wrong:
it was still using 2.5 cores 40 s after the load began.
