# Groups and repeats at the origin

**Problem.** One signature now covers up to 256 entries, so a replica can no longer batch some entries of a request and answer others.
An id also belongs to the bank, so several streams can wait for it, and finding an old one can need the disk.

## Decisions

- **A thread between the intake and the core** checks signatures and reads the index. One thread keeps the batches in order. The core adds only what its in-memory table knows.
- **A pending entry for each submission, not for each id.** The old table had one entry for a number, and moved it to the stream that asked last. Two hosts with one order would take it from each other.
  Now each waits, in a hash table that chains the entries themselves, because every entry of every block is looked up there.
- **An id in this replica's own batch is a repeat too,** if its operation is the same. Otherwise every reconnection would put its whole window into the log twice.
  If the first entry is refused, the waiting one is refused as expired. Batching it instead would let it fall behind its stream's later groups.
- **A refusal ends a round from its position on.** The old flags had no position, so they could not stop a later group of the same batch.
  The later groups are still looked up, or a file with alternating paid and unpaid rows would need one round for each group.
  Those refusals carry their own round. With the stream's newest round, each late one would end the next round, and that one's the one after it.
- **Without a complete index a replica takes payments.** Refusing all would stop a bank that reaches only its own replica for as long as the index takes.
  The cost is that an old repeat reaches a block, which skips it. The replica then refuses it as not writable, and the gateway asks another.
- **A suspended bank's cancels** are bounded by the ledger, at 64 a block. A rate at the origin was planned, and dropped: the bank can run the origin.
- **Lookups left the stream.** `FindPayments` reads one block for each turn of the fair queue, so 4,096 ids in as many blocks do not hold one of the two query threads.

## What failed

An entry that waited behind another was first answered only by a block or by that entry's refusal. If the first entry was itself a repeat of a used id, neither came,
and the second expired after 8 s. Four streams that sent the same 20 ids found it. Now both go to the lookup together.

## Figures

Four replicas in one process on a shared machine, 491,520 payments in the log, 200 random ids, one run:

| Call | Median | 99th percentile | Worst |
|---|---|---|---|
| A repeat on an idle stream | 4.1 ms | 8.9 ms | 25 ms |
| `FindPayments` for one id, with its confirmation by a quorum | 6.7 ms | 15 ms | 37 ms |

On a busy replica, a repeat also waits for the batch interval.
