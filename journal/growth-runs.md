# Runs on 31 machines above the peak

One machine cannot hold 31 replicas at 300,000 transfers a second, and a few replicas send a tenth of the copies. Each question below needed the [standard network test](../docs/performance.md#the-standard-network-test).
Every figure is one run, and each question had other hosts, so **no difference here is one change's gain**; the entries of the changes have those. Latencies are p50 / p99 / the worst bank's p99, in ms.

## Which resource ends first, without tuning?

`00f9cf16`, `growth.json`: 214,163 saved a second, 9,306 / 20,677 / 24,232, failed. Three of eight cores were idle.

- From about 225,000 a second, 3.5% of the packets were lost, also on links without configured loss, and 185 bytes arrived for each entry instead of 146.
- Ten leaders missed their deadline in 45 s, and a backlog gave up to 160 small blocks a second.
- The load generator's collector paused for 100 to 350 ms, which alone would have set a bank's p99.

**Wrong guess:** the 30 copies of each batch overflow a queue. On three machines, a plain sender's bursts of 1,280 packets every 40 ms lost nothing.
The loss came in episodes: a pause made batches late, fetches from three holders and retransmissions added bursts, and those made more batches late.

## Do packed batches, the pacer, spreading and the new limits hold?

`1197c3ec`. No leader changed.

| Scenario | Saved a second | Latency | Also |
|---|---|---|---|
| `growth` | about 220,000 | Shards' p99 488 to 1,814 | Void: eight load shards started too late. |
| `growth` | 282,693 | 665 / 1,253 / 2,247 | Failed: two shards started too late, and one replica ended 200 blocks behind. |
| `growth-concentrated` | | Shards' p99 471 to 1,091 | Passed. The report was lost. |
| `growth-ceiling` | 602,774 | 795 / 1,356 / 1,786 | Passed. |
| `growth-slow-replicas` | 300,084 | 575 / 1,054 / 1,882 | Passed. |

A lagging replica received 410 to 610 Mbit/s where 285 sufficed. Feeds stayed on it for up to 34 s.

## What breaks when load moves between regions?

`5a938fe6`. The bulk file and the changing banks passed. With a region dead, p99 was 1.2 s, but **9.4 s once it restarted**, and one transfer took 12.3 s.
Ten replicas pulled 200 to 760 Mbit/s each from the 21 that every commit needed, two of which had four or five cores withheld. Slow voters now refuse most block requests; `d060bd9f` had 3.5 s in that phase.

## Do one holder for each fetch and the mark of a slow replica remove the tail?

`51b38133`, `growth.json`, one shard missing, not checked: the shards' p99 was 716 to 1,884. The mark fell on ten replicas, most of which kept up, so the others sent up to 660 Mbit/s. It now needs twice as much slowness.

With `batch_interval_ms = 20`, the next run collapsed to a p50 of 5 s. Its hosts also withheld more, so the cause is unproven. The interval stays 40.
One machine could not start its shard in either run, and was replaced before `peak.json` and `ten-liars-peak.json`.

## Does a tenuring threshold of 1 help?

`d060bd9f`, `growth.json` for 34 s, one run each on the same machines. Both passed.

| Threshold | Latency | Pauses of a replica, ms: mean total; longest | Withheld cores: mean; highest |
|---|---|---|---|
| 15 | 498 / 1,250 / 2,324 | 223; 115 | 0.58; 3.4 |
| 1 | 456 / 660 / 877 | 170; 61 | 0.49; 2.4 |

It is now the default, because [the ledger's benchmark](state-at-scale.md) agrees on the pauses. Most of the difference in p99 may be the hosts'. No run has lasted long enough to show what it costs in old collections.

## What are this version's figures?

[Performance](../docs/performance.md) has them. On one set of machines, `heavy-loss` and the overload passed with 0.7 cores withheld on average. Ten minutes later the hosts withheld 1.5, and **all three runs of `growth.json` saved only about 250,000 a second.**

In the second of them, seven replicas had 1.2 to 4.8 cores withheld and fell 200 to 1,100 blocks behind, although they checked no signature. Their gateways moved to the other 24, which then sent about 450 Mbit/s each.
There the tunnels dropped up to 1,300 packets a second, and the origins slowed down. Most healthy machines still had one to three idle cores, so the uplink appears to be the limit.
The cause of the worst run of `growth-concentrated.json` was not examined.

### The roofline

| For a transfer signed alone | Best run | Bound |
|---|---|---|
| Signature and index lookup | 3.7 µs | 2.1 with tables in cache |
| Peer transport | 1.3 | 0.12 |
| Core thread | 1.2 | 0.2 |
| Gateway threads | 0.9 | 0.05 |
| Index tables and merges | 0.6 | |
| Sum, with the rest | 8.4 | Target 7 |
| An origin's uplink, with 31 origins; with 24 | About 300 and 450 Mbit/s | 246 and 318, at 106 bytes |

In a profile of the workers, 30% of a signature's time waits for table entries, and 36% is point arithmetic.
Key tables of 240 KiB would save an estimated 15%, for 770 MB of heap and five times the work at each start. They were built later; no run on 31 machines has isolated their gain.

### Attempts that are left

1. Fewer bytes from an origin: receipts for a moved gateway took about 800 bytes a transfer, and parity 12% on links that lose 0.2%.
2. Give a replica that cannot catch up no bandwidth while uplinks are full. Each of the seven pulled 220 to 430 Mbit/s.
3. Let a gateway submit through a slow replica whose links are free, and take the receipt from a fast one.
4. The transport's and the core's cost, which decide whether a slow host can follow at all.

## Does a fork at 60,000 and at 300,000 a second recover with signed groups and payment ids?

Each side must fetch the other's branch over its own links, and 31 machines must hold millions of receipts that are not final.

`353aee8f`. At 60,000, writes resumed after 3.4 s, the backlog cleared after 16.7 s and the feeds after 32 s. At 300,000 the backlog never cleared.
**Both runs were too easy:** the test's feeds ignored the cut links, so the fork was found after about 8 s, and the branches had only 91 and 180 MB. [Long forks](long-forks.md) has the faults that followed.

## Do slow hosts still collapse the log, once a catch-up takes only spare uplink?

Only separate machines have separate uplinks. The same machines also run the forks again, 200 million accounts and an upgrade.

`44c1f9f8`, with 0.6 to 0.8 cores withheld on average and 4.1 at most. The upgrade was not run.

| Scenario | Result |
|---|---|
| `growth` | Passed: 300,234 a second, 699 / 1,195 / 1,717, at most 9.8 s, 10.0 µs. Lagging replicas received 1.0 to 1.2 times the chain, and no uplink exceeded 487 Mbit/s. |
| A fork of 60 s at 60,000 | Passed: writes after 6.4 s, the backlog after 20.8 s, the feeds after 29.3 s. |
| `growth-fork` | Failed: writes after 28.9 s, and 6 million transfers were pending at the end. |
| `growth-wide` for 60 s | Failed: 294,010 a second, 3,533 / 11,125 / 13,115, and one replica ended 600 blocks behind. 8.5 GB. Pauses reached 420 ms, and leaders timed out while replicas first touched 4 GB of heap at once. |

**Wrong guess:** the p50 of 699 ms, after 456, is a regression. At 60,000 it was 369 ms against 379 before. Most slow hosts were in the three regions near the leader, so quorums needed the farthest region, and a commit took 460 ms instead of 295.

## Do the peak, a fork and restarts change with 200 GB of history?

No single test machine holds the history, and each replica's index takes 17 GB of disk.

`77150dd0`. [Performance](../docs/performance.md#a-history-of-200-gb) has the figures. Fourteen machines of 6 cores generated the history in about 6 minutes, and each replica was ready 51 to 83 s later.

- The first attempt wrote everything to one machine of the store. SeaweedFS's combined server sends each call for a volume server's port to its own, whatever the host.
- In one run the replicas lacked the store's credentials by mistake. Payments and restarts worked, with a p99 of 532 ms, and lookups got a clear error.
- After the fork, three replicas had the branches in 2.3 to 3.1 s, as with an empty log. The winner's commit then took up to 3.6 s and the replay up to 5.3 s, against 1.0 and 1.4 s. That difference has no profile yet.
- A lookup reads a whole block of 400 KB through two machines' tunnels. On one machine it took 22 ms, and here 161.

## What are the figures after this work?

The throughput rows, the forks and the upgrade each need 31 uplinks and about 150 cores.

`a50392c6`. [Performance](../docs/performance.md) has the figures. The three runs of `growth.json` came in order on the same machines, while the withheld cores fell from 0.9 to 0.4, and the p99 fell with them.
**No run had the 1.5 withheld cores of the collapse above, so its end is not shown.** A transfer still costs 8.3 to 8.9 µs: workers 3.2 to 3.4, the peer thread 1.4 to 1.5, and the core 1.2 to 1.4.
At `15645419`, the worst bank of `growth-concentrated.json` had 852, 1,859 and 3,539 ms in three runs. At `1197c3ec`, five slow replicas took 25 s to catch up, and a feed was 18 s behind.

Attempts that are left: the core thread, which limits a catch-up; the peer thread; certificates in gossip; and the cost of gateways that have moved.

### The fork of ten minutes

`a50e8878`, on machines of 6 cores. The branches were stored after 25 to 27 s, and the winner was committed after 30 to 37 s. **The replay then took about 50 s,** so writes resumed after 86 s.
In one replica's profile, 29% of the recovery threads' samples tested the index's filters, and the core thread's top frames were in the block index.

Two findings were first unexplained. Bank 0's feed lacked blocks below its cursor, which was [lag and a wrong height in the recorder](defects-feed-cursors.md).
Two executed transfers had no receipt after about 30 s, which by reading was [a wait behind displaced payments](displaced-receipts.md).

## Where does the time go, and do the proofs of a large fork arrive?

The profiles of a recovery and of 200 million accounts differ from those of four replicas, and no run has outlasted the replacement of 4.6 million receipts.

`c607be2a`, with about one core withheld on average and five at most. [Where the time goes](where-the-time-goes.md) has the phases. All three runs failed.

| Scenario | Result |
|---|---|
| `growth` | Two load shards on the slowest hosts started too late. The rest had 625 / 1,139 / 2,480, and one replica ended 265 blocks behind. |
| `growth-fork`, with a drain of 130 s | Writes after 19.4 s, the backlog after 77 s, and **every reversal proof** by the end. The feeds were not current, and one shard was missing. |
| `growth-wide` for 60 s | 2,861 / 11,739 / 14,565. Three replicas ended 400 to 1,000 blocks behind. |

## Do latency, memory and local disk stay flat for 30 minutes?

Four replicas show it, but their archives take over 100 GB, which no single test machine holds.

`8978abba`, `growth-long.json`: four machines of 8 cores with the emulated `reference` network, 256 gateways that sign in groups, a retention of 5 minutes, and a store on eight machines. **The run failed, and was not checked.**

- For 25 minutes it saved the whole load. The local log stayed at 1.6 to 1.9 GB, and from the tenth minute the index varied between 5.3 and 7.2 GB.
- The live heap stayed below 5 GB. But the collector kept growing the heap, and a replica's resident size reached 16 GB after 20 minutes, where it stayed. Young pauses reached 258 ms.
- Then a host withheld three cores of one replica for a minute. That replica [did not catch up](catching-up.md#a-small-committee) until the load fell, four minutes later.
- Four seats need all four for finality. The gateways of one load shard so held 9 million submissions that were not final, which filled its heap of 11 GB.

No p99 for each minute exists, because the checker refuses an incomplete record. The run was not repeated.

## Which phase takes a transfer's time, and at which rate do groups break?

The phases depend on the delays between 31 machines, and on which hosts are slow.

All runs below had the same 31 machines, whose hosts were busy: 0.85 to 1.25 cores were withheld on average. The last eight rows ran for 40 s, alternately in pairs. The first row failed, with two replicas behind at its end. The others passed.

| `growth.json` with | Latency | Saved a second | Until selected, p50 | µs | Withheld |
|---|---|---|---|---|---|
| `23b07d6c` | 2,226 / 14,639 / 17,400 | 272,295 | 647 | 10.6 | 1.07 |
| `06166862` | 957 / 1,997 / 3,543 | 300,476 | 278 | 9.6 | 1.22 |
| | 963 / 2,384 / 3,271 | 300,665 | | 9.8 | 0.98 |
| `06166862` and workers at nice 5 | 689 / 1,171 / 1,518 | 301,839 | 176 | 9.9 | 0.96 |
| | 1,903 / 7,860 / 12,239 | 289,539 | 579 | 11.0 | 0.85 |
| `ba96087e`: also a short slice for the core, and cheaper acknowledgements | 698 / 1,506 / 6,230 | 301,006 | 251 | 9.4 | 0.97 |
| | 719 / 1,300 / 2,626 | 300,107 | 242 | 9.8 | 0.95 |
| `a9e6a923`: also [a larger quota](origin-throughput.md) of batches that are not due | 640 / 1,289 / 2,210 | 300,952 | 191 | 9.5 | 1.00 |
| | 643 / 1,344 / 2,204 | 300,979 | 189 | 9.6 | 0.91 |

The low priority alone shows no gain. The quota gave about 60 ms at the median and nothing at p99. That variant of it failed an attack, and the released one is smaller.

**Wrong guess:** the collapse is the uplinks' again, because the origins sent about 500 Mbit/s each. In other runs they sent 630 without one. The machines that a quorum needed had about one idle core, and their core threads waited for a processor as long as they ran.

**Groups did not reach 600,000 a second on these hosts.** `23b07d6c` was offered 600,000 to 1.2 million in four steps, and the busy banks' backlog grew from the first step on. One shard then stopped at its client's limit, so the run has no report.

| Fork, on the same machines | Writes resume | Backlog | Receipts replaced | Feeds | Checks |
|---|---|---|---|---|---|
| `growth-fork`, `23b07d6c`: lookups by id | 23.2 | 89.7 | 44.0, with a third as many receipts | Not all | Feeds failed |
| `growth-fork`, `e3a16851`: references | 19.8 | 92.5 | 66.8 | 27 after 60 to 92 s | Feeds failed |
| `peak-fork`, `e3a16851` | 5.9 | 19.7 | 20.5 | 44.4 | Passed |
| `peak-fork-long`, `ba96087e`, ended 155 s after the heal | 45.8 | Not cleared | 155 | 21 after 87 to 149 s | Failed: 5.3 million proofs missing, 171,312 pending, and three replicas without their history |

`growth-wide` at `e3a16851` passed its checks, with 293,234 a second and 1,904 / 6,038 / 7,049.

With four replicas, of which two were silent after a fork, the signatures of a million entries took 154 s to come back. The cause is not known. The first pass asks the branch's voters, which include the excluded seats. [Two later runs](signature-backfill-runs.md) did not repeat it.

## What are the figures of the release?

Each row of the manual needs 31 machines. Three sets of them run at once.

`4a26ea51`. [Performance](../docs/performance.md) has the figures. The ten-minute fork and the upgrade ran on the busy machines of the section above, and the rest on two new sets.
A rolling restart of all 31 ran too, but its machines were released by mistake before its check had ended, so it has no result.

These are the figures that they replaced. The hosts differed, and withheld less in the best of those runs, so the comparison shows neither a gain nor a loss in the steady state.

| Scenario, commit | Earlier figures |
|---|---|
| `growth`, `a50392c6`, with 0.9, 0.6 and 0.4 cores withheld | 596 / 1,171 / 3,557; 512 / 799 / 1,559; 463 / 646 / 796 |
| `growth-concentrated`, `a50392c6`, 0.5 withheld | 383 / 526 / 856 |
| `growth-slow-replicas`, `a50392c6` | p99 680, the worst bank's 1,102 |
| `growth-region-lost`, `d060bd9f` | p99 2,687, and at most 5,779 |
| `growth-fork`, `a50392c6` | Writes after 19.7 s and the backlog after 67 s. 775,250 proofs were missing after 80 s. |
| `peak-fork-long`, `a50e8878` | Writes after 85.8 s. 14.4 million proofs were missing after 180 s. |
| `upgrade`, `a50392c6`, with one site's delays lifted by mistake | A pause of 4.4 s, and at most 7.5 s |
| `peak` on one machine, `15645419` | p99 4.2 s (3.6 to 12.9), against 12.7 for 0.3.0 |

### The peak on one machine

The p99 of 17.8 s looked like a regression, so a second comparison ran `4aa6954d` against `4a26ea51` without the short slices, alternately. The p99s were 28.1, 17.1 and 8.8 s, against 18.7, 7.1 and 8.0 s.
In both versions they fell with the time that the host withheld. So no regression is shown, and the slices' effect on a saturated machine is not known. The 31 replicas take 26 of the 32 cores, and the load five more.
