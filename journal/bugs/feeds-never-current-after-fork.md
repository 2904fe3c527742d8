# Five feeds never became current after a large fork

**Found by** the feed check of `growth-fork` on 31 machines ([run D](../headroom-runs.md#how-long-do-forks-take)). The causes are from that run's samples of each thread and link.

**How it showed.** The feeds of banks 1, 4, 9, 12 and 19 were never current. Six more were current only at the end of the load, 69 to 71 s after the heal. The backlog had ended at 32 s.

| Replica | Its late feeds | Cores from 36 to 68 s: busy; idle; withheld |
|---|---|---|
| 12 | 12 | 2.5; 1.1; 4.4 |
| 19 | 19, and the excluded 4 and 9 | 4.0; 1.2; 2.7 |
| 20 | 20, and the excluded 30 | 4.4; 1.4; 2.1 |
| 8 | 8, and the excluded 3, 18 and 28 | 5.1; 1.5; 1.3 |
| 26 | The excluded bank 1, which sends 37% | 5.6; 1.5; 0.9 |

The samples do not name a feed's replica. That column follows from the bytes that each machine sent and received.

**Causes.**

1. A feed that caught up ran for a third of the time while under 20% of the machine was idle. Those five machines stayed below 1.6 idle cores, and from 44 s on their commits took 0.3 to 0.45 s, like the others'. So the pause protected nothing. Bank 1 received about 115 Mbit/s, and 350 once the load had ended. The rule lasted for 8,192 blocks.
2. Replicas 24 and 29 had five idle cores from 48 s on, in the site of replica 19. A feed raced the other 16 replicas in order, so by the code it tried the near ones once, while they were busy too, and again about 40 s later.
3. A feed that had won a race returned after 20 s, without a comparison.
4. A feed at its own replica, or alone at the nearest one, started no race. It left only if its backlog grew, and never during its reversals.

**Wrong guess:** that each feed's own pass over the results trees was the cause. The trees are 34% to 51% of the feeds' time in two profiles, but replicas on quiet hosts finished 10 to 14 s after the backlog.

**Fix.**

- `FeedThrottle` pauses a feed only while the replica's receipts also take over a second, and for at most 60 s after writes resume. For those 60 s, catch-ups and reading ahead run at nice 15, so they take the idle time and little else.
- Each round of `ReplicaRace` has the four nearest replicas and one other. After 10 s of a catch-up, every feed races. The count of feeds now includes the replica's own, so races go to replicas that have finished.
- A feed stays at the winner until it has caught up, or another race moves it.

**A small copy.** Seven replicas on five busy cores displaced 120,000 credits of one bank. Its nearest replica sent 120 kB a second, and the others were 150 ms away. One run each, in seconds from the recovery until the feed was current:

| | Before | After |
|---|---|---|
| An excluded bank | 57 | 21 |
| A bank with a seat | 56 | 22 |

The copy shows the races, and not the pause. The earlier case of an excluded bank's feed at a far and slow replica passed before and after these changes.

**Tests.** `FeedThrottleTest`, and in `FeedRaceTest`: `leavesASlowReplicaAtWhichItIsAloneAndDoesNotReturnToCatchUp` and `racesANearReplicaAgainBeforeItHasTriedAllFarOnes`.

## The next run on 31 machines

**It failed the feed check too,** on slower hosts: they withheld 1.3 cores instead of 1.0, and the backlog took 37 s instead of 32. That left 33 s of load. The feeds of banks 0, 1 and 30 were never current, and four more only at the end of the load. The other 24 were current after 43 to 68 s. The log kept its rate.

| Feed | What happened | Verdict |
|---|---|---|
| 30 | It was still in its 1,100 displaced blocks after 34 s at replica 0, which had 0.8 idle cores and 2.7 withheld. The other near replicas had as many feeds, so it raced none until the load had ended. | A bug |
| 0, with 48% of the transfers | Its load shard shares that machine. It had confirmed height 3,088 of about 4,230 at the end, 48 s after the backlog. On a quiet host it needed 25 s. | A rate |
| 1, with 37% | It needs about 0.9 GB, and 65 Mbit/s to follow the log. It got about 100 Mbit/s from a replica 70 ms away, and 200 after the load. To be current in 33 s it needs 285. | A rate; no run has met it |

The feeds took 67 core-seconds of a replica, against 53 before, while other threads took about 7% more. The likely cause is the probes: a busy replica read blocks for each one before it reported its count. So a request now has `catching_up_feed_limit`, and a busy replica refuses at once. And a feed below 60 blocks a second races one busy replica in each round, which must be twice as fast. The test is `FeedRaceTest.leavesAReplicaAtWhichItHardlyGainsForABusyOneThatIsTwiceAsFast`.

**Cost.** Receipts must be late before the pause begins. A feed that leaves its own replica is stale until that has audited the same events. A race costs another replica about 2 s of a catch-up.
