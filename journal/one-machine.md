# 31 replicas on one machine

## Problem

The first version was recorded at 12 µs for each transfer and replica at 60,000 a second. Later builds needed 18 to 26 µs, and saved 33,000 to 51,000 a second.

Part of that difference is hardware. The verifier was tuned on Zen 5 with AVX-512, but the benchmark hosts were Zen 3 with AVX2, and lost up to 45% of their processor time to other tenants.
The first version did not hold 30,000 a second on them either. The two versions have not been compared on an idle machine with AVX-512.

## Profile

Three replicas for 10 s, at 60,000 offered and about 38,000 saved a second, on Zen 3 with little waiting for the host, before the change below.

| Item | Share of a replica's CPU |
|---|---|
| Gateway signatures, about 10 µs each | 50%; field multiplication alone has 30% |
| Peer sockets, packets and the emulation | About 13% |
| Its own gateways | 10% |
| Compilers, 45 s after the load began | 8% |
| Validation and execution of blocks | 6% |
| Messages in the core | 4%; vote signatures have 1.4% and acknowledgements 1.1% |
| Disk, state root and collector | 6% |

The load generator used 3 cores. So votes, heartbeats and the generator, which were among the first suspects, are small. The pre-populated heap and `GCTimeRatio` do not apply to replicas that share a machine.

## Multiplication on AVX2

C2 emulates each product of longs with seven instructions, and each signed shift with five. Now the 32-bit products are summed by column before their halves are joined, the factor 19 is applied to the sums,
and the conversion to doubles uses an unsigned shift. The roundings and bounds are unchanged, and so are the instructions for AVX-512.

| With `-XX:UseAVX=2` on a busy Zen 5, tables in cache, three JVMs each | Best round, µs for each signature | Median round |
|---|---|---|
| Before | 6.8, 7.1, 6.8 | 11.8, 12.3, 8.9 |
| After | 5.4, 5.3, 4.9 | 7.1, 9.3, 6.6 |

That should be about a tenth of a replica's CPU on Zen 3. The hosts' noise hid it in whole runs. AVX-512 takes 2.1 µs in the same loop, before and after.

## Not kept

| Change | Result |
|---|---|
| The ahead-of-time cache for replicas that share a machine | The compilers used 9.7 cores in the first 10 s with it, and 9.1 without. That the JVMs replayed its profiles was not verified. |
| All timers on steps of 4 ms | Inconclusive: the host took 4 to 5 cores in that run, and none in its baseline. |
| No bounds checks in the Vector API | No gain. |
| The routine certificates of a status go to a quarter of the seats in turn, while blocks commit | By calculation it saves 0.5 MB/s for each replica, and 166 simulated runs with 14 and 31 replicas passed. But a burst of two withheld batches of 8,000 entries then removed an honest leader for 6 of 10 seeds. |

**Without that last change, the same burst removes the leader for 2 of the 10 seeds.** `WideAreaAttackTest` uses one of the other eight. Neither cause was traced.

## The cold start

The compilers take 10, 8, 4, 2 and 2 cores in successive 10 s of load. At 30,000 a second, the first version had 11,000 transfers pending after 10 s and 56,000 after 30 s.
This version had 74,000 and 305,000, and its replicas refused 1.4 million entries against 64,000. The first version kept up from its fifth second, in which this one saved nothing.

In a pair of runs at 40,000 with even more waiting for the host, the gateway threads of the replicas and of the generator used 4.5 cores against 2.8, and a replica wrote to its peers' sockets 2.3 times as often.
A guess, not tested: cold peers acknowledge late, so [the origins' windows](overload.md) close, and refusals, resubmissions and reconnections then take the processors.

At 15,000 a second the first version had a p99 of 0.7 s, while this one saved 10,999 a second and refused 150,000 entries. It saved less at that rate than at 30,000, and the machine's CPU total was close to the first version's.
So the regression is probably in the behavior under a cold start, and not only in the cost of a transfer.

| Offered a second, 30 s, Zen 3 with 6% to 37% of the time withheld | `f7d76ed`: saved; p99, s | `685732a2` |
|---|---|---|
| 15,000 | 14,996; 0.7 | 10,999; 31 |
| 30,000 | 26,196; 9.0 | 22,285; 30 |
| 60,000 | 5,613; 38 | 16,300; 38 |

## The cause: gateways chased fast replicas

The guess about the origins' windows was wrong. On an idle Zen 5, blocks committed at their full rate in 450 ms while transfers waited 5 s, and a replica had between 11 and 318 gateway connections instead of 130.
A gateway left its replica as soon as any two others claimed faster receipts. On a busy machine two always do, mostly those that their gateways have just left. The handshakes and resubmissions then kept the cluster slow.
Real machines had enough spare processors to hide this.

| 30,000 a second for 20 s | p50 / p99, ms |
|---|---|
| Before; two runs | 5,849 / 18,465 and 4,686 / 17,940 |
| No comparison at all, to confirm the cause; the host withheld 12% | 762 / 1,567 |
| **Half of the probed replicas must be faster, by a factor of 2 instead of 1.5** | 450 / 721 |

The last two rows also restore the low priority of the store's background threads, which had been removed by mistake. The faulty banks' gateways may now leave a slow replica later; that was not measured.
Faulty replicas that fill half of a sample could have held a gateway at just under 9 s for each receipt, so after a wait of 3 s two faster replicas still suffice.
