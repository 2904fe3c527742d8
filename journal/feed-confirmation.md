# A feed's choice of replica and its audit are separate

## The problem

A feed must be fast, so it leaves a slow replica. It must be complete, so the bank's own replica audits what others have supplied. Every round of tests found a case in which the first stopped the second:

| Round | The feed was never confirmed, because |
|---|---|
| 0.4.0, simulator | Only a return to the own replica started an audit, and that replica stayed stale. |
| After 0.4.0 | Each move closed the audit and delayed the next by 5 s, and a slow consumer caused a move every 3 s. |
| After 0.4.0 | The audit's progress was in memory, and a caller opened a feed for each batch. |

One class had both jobs. One "second stream" was either the audit or the probe of the own replica, both had one timer, and every move reset it. Each fix had added a condition to that.

## The design

| Part | Its job | Its state |
|---|---|---|
| `EventStream` | Verifies what has arrived from one replica, and says whether that keeps up. | Disposable |
| `StreamSelector`, `FailoverProbes` | Choose the supplier. | Disposable |
| `FeedAudit` | Reads at the trusted replica from the audit's position. | Disposable |
| `FeedTracker` | Delivered and confirmed marks, the audit's target and progress, and the pin. | All in the cursor |
| `EventFeed` | Advances the tracker in one step, and returns the batch. | The last returned cursor |

The selector and the audit affect each other only through the tracker: a pin keeps the feed at its own replica, and a rewind restarts the stream.

**Every audit ends.** Its target follows the feed only until it has read its first batch. A new feed audits at once, and holds its first batch until the audit ends or has read for a second. That is far more than one batch, so a caller that reads one batch for each feed still gains.
The 120 s before a pin are a sum in the cursor, of the time for which feeds were open. Wall clocks of different hosts would have had to agree.

**A replica is judged by its newest batch.** A call now receives up to 256 batches or 1 MiB ahead of its reader, and the feed joins them up to 2,048 events. Without the joining, a consumer that needs 200 ms for a batch falls behind until flow control makes the replica's batches larger.

**A slow link needs a race.** Such a replica claims the newest height, like all others. If the backlog has not shrunk for 3 s while the reader mostly waited, one probe at a time reads the same blocks for 3 s. It takes over if it gets 16 verified blocks ahead.

## Options

| Option | Verdict |
|---|---|
| Finish the audit before delivering anything at the own replica | Rejected. After an outage of a day, the feed would stop for as long as that takes to read. |
| An audit without a target, which compares when it catches up | Rejected. An own replica that stays 13 s behind never catches up. |
| The audit's stream also as the probe for a return | Rejected. That sharing was the cause. |
| Move to the next replica whenever the backlog grows | Rejected. If the client's own link is the limit, the feed would wander and be audited for ever. |
| A race for every failover | Rejected. Five probes would each carry the whole feed while the chain is overloaded. |
| A race during reversals | Not built. After a large fork, all 31 feeds would start one at the time of the highest load. |
| Keep more feeds open in the HTTP gateway | Rejected. It does not help a second instance. |

None of these was built or timed.

## Cursors

The audit is a new field, so every stored cursor is valid and starts an audit. Version 0.4.0 copies a field that it does not know while it advances the feed. The copy could claim that only the own replica has supplied the feed since the target, which would confirm an omission. So the field has a hash of the marks that it belongs to, and is void otherwise.

A cursor now has up to six positions, and one more for each epoch change during an outage. With 31 seats a position has up to 4.5 kB of proof, and faulty replicas can add 5.8 kB of segments. Above 23,000 bytes, `CursorCompaction` removes the proof of the audit's progress, all but four unlisted segments, and the proofs of closed epochs. The last can turn a displaced branch into a lost one, which the caller then rolls back.

## On real processes

Four replicas of 0.4.0, of which three had a patched filter that omits a third of the events. The bank's own was killed for 15 s at 20 payments a second. Each reader polled the saved feed over HTTP. One run:

| Gateways during the outage | And after it | Missing at its end | 5 s after the return |
|---|---|---|---|
| 0.4.0 | Two new ones in turn | About 120 of 367 | Complete and confirmed |
| Two new ones in turn | The same | About 105 | Complete and confirmed |
| 0.4.0 and a new one in turn | The same | About 105 | Stale until the load ended, then complete |
| New | 0.4.0 | About 105 | Stale until the load ended, then complete |
| 0.4.0, polled every 2.5 s | The same | About 135 | Stale until the load ended |

No event repeated without `may_repeat`, and none first arrived below a `complete_height`. An instance of 0.4.0 voids the audit, so a bank must upgrade all instances to gain.

## Cost

A new final feed read 200,000 events from four replicas of 0.4.0, all on four shared cores. These are the milliseconds of the fourth pass in a process, in three alternating pairs. The machine was busy, most of all in the first pairs, so they show only that catching up is not slower:

| Library | Runs |
|---|---|
| 0.4.0 | 775, 575, 344 |
| New | 473, 460, 240 |


- An audit that has ended with the feed at another replica needs a second one for the blocks since its target. Each block is still read twice at most.
- A new feed with unconfirmed events delivers its first batch up to a second later.
- A stream holds up to 2 MiB more. A race doubles a feed's traffic for 3 s in 5.
- A silent replica now causes probes after 4 s also during reversals. If its first block of a large fork takes longer, the feed can move, and the audit then reads the reversals again.
