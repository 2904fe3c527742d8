# Creation times and the horizon

**Problem.** A client sends an order only if it was created after the signed expiry time, and the ledger forgets a block only once the expiry time has passed that block's time plus the margin.
That pays once only if no order is dated more than the margin after the mark that covers it. Version 4 assumed this. It is false in five cases:

1. The gateway's clock is fast.
2. More than `f` replica clocks are slow, or a paused quorum has only stale heartbeats.
3. Faulty seats copy the entry to a branch that they date earlier.
4. A replay moves the entry to an earlier-dated winner.
5. Block time falls at an epoch's start, and the ledger lowers the marks and the expiry time.

## Cases 1 to 3: the group states its orders' minute

| Option | Verdict |
|---|---|
| The client holds an order until it has verified a block at most 60 s older | The first plan. It needs a header for every client each few seconds, which 0.4.0 does not send, and fails in case 3: the verified block is on another branch. |
| The same with a final block | Payments would stop with finality, so with one of four replicas down. |
| The state keeps the latest creation time, and no order waits | Impossible without a new format: content-only and replay blocks lack the group headers, and must give the same state root. |
| A new field in the group | A new batch format, which a gateway could use only after it had verified the chain's version. |
| **The signed expiry time is raised to the orders' minute, and a block skips a group that is over a minute ahead** | Chosen. Any time before the oldest order was already a safe value, and version 4 accepts it. The verdict is an outcome, so content-only blocks need nothing. |

The limit of two minutes is the least margin. A limit that follows the retention's margin would let a gateway run 59 minutes fast by default. But a shorter retention, also one decided on another branch, would then have to stall the horizon for an hour.

**Cost.** A new order waits while it is dated over two minutes after block time, and can wait from one minute on. Consecutive orders of different minutes need separate signatures, so a file whose rows have unsorted creation times has one for each row.
That about doubles their time, as measured on four replicas that shared four busy cores with the client, with key files and times spread over 22 hours:

| Orders | 0.4.0, unsorted | Equal times | Unsorted |
|---|---|---|---|
| 20,000 in one HTTP request | 1.2 to 1.6 s | 1.9 to 3.3 s | 4.0 to 4.3 s |
| 10,000 in an order table on H2 | 1.1 to 1.3 s | 1.1 to 1.2 s | 2.4 to 2.6 s |

The HTTP runs of the two releases had different background loads. Sorted times took as long as equal ones. A key in an HSM was not measured, and would cost more.
An order that is older than a final block would need no raised time, so such orders could share a group again. That is not built.

A library of 0.4.0, or a chain that still runs version 4, has only the old protection.

## Cases 4 and 5: time may fall, but marks do not

Each epoch change marks its winner with the latest time that its history and its replay have had. A new mark was never dated before the last one, so that time now covers every block of the closed epoch.

Lowering nothing would be safe, but clocks that were a year ahead would stall the horizon and refuse all orders for a year. So the ledger lowers only what is further ahead than a default retention would leave it: marks beyond a day, and an expiry time beyond an hour.

A fall that is itself false would make forgotten orders current again. With `f + 1` slow clocks, one faulty leader could cause it. A voter now accepts a fall of over an hour only as far as its own clock or the `f + 1`-th latest.

| Rejected | Why |
|---|---|
| Restore the old expiry time when block time returns to the false range | A year after the mistake, all orders would be refused for as long as it had lasted. |
| Keep the falsely dated ids until their time | The index would grow for a year. |

**After a false fall,** [the client restores the expiry time](bugs/false-fall-revived-forgotten-orders.md). The second rejection was [later reversed](bugs/fast-clocks-paid-twice.md): the ledger now keeps those ids until the banks decide otherwise. That file has what remains.

**Cost.** After a fall the index keeps up to one more retention, or a day, of entries.
