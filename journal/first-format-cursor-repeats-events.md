# A cursor of 0.1.0 repeats events without `mayRepeat`

**Found by** a repeat of an independent test of upgrades, with another seed.

**How it showed.** While the replicas restarted, clients of 0.1.0 read their feeds from another bank's replica. They delivered about 55 blocks while the cursor's height stayed the same. The upgraded clients resumed from those cursors, and delivered these blocks again with `mayRepeat` false.

**Cause.** During a failover, the feed of 0.1.0 returns the last cursor of the bank's own replica with every batch. So the cursor does not say how far events were delivered. It can even be the empty cursor of the first start.

**Options.** The new feed needs a height above which the old one delivered nothing.

| Bound | Verdict |
|---|---|
| The replica's tip when the feed resumes | A claim. A lagging or faulty replica names one that is too low. |
| A fixed number of blocks | A failover can last for days. |
| The last block of versions 1 to 3 | Chosen. A replica of version 4 refuses the old library, so that library has seen no later block, and each event's certified header has its version. |

A feed that starts without a `FeedState` records that in its cursor, and marks each batch with an event of an old block. A new feed cannot be told from an old one with an empty cursor, so it gets the mark too. That costs a lookup by `EventId`, and only for old blocks.

**Not covered.** A cursor of 0.1.0 that 0.2.0 or 0.3.0 has already resumed has a `FeedState`. Its repeats happened under that version, unless it stopped within them.
