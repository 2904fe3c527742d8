# A fall of block time made forgotten orders current

**Found by** a review of [the rules for creation times](../order-creation-times.md).

**How it showed.** A quorum's clocks were hours behind at an epoch change, so the ledger lowered its expiry time. After their correction, the repeat of a forgotten order paid again.

**Cause.** The ledger cannot tell a false fall from the correction of fast clocks, and clients took the expiry time only from the newest header.

**Fix.** Time falls only at an epoch's start, and each epoch record has the last header before it. `ClosedEpochExpiry` applies that header's expiry time again once the client's own clock is a minute past it. After fast clocks, that time is in the future, so it refuses nothing. After slow ones it has passed, so it holds at once.
The same applies to that header's block time plus two minutes, once the horizon has passed the block. That covers the orders which fast clocks had dated in the future. Without a fall, neither value exceeds the ledger's. No format or ledger rule changes, so it also protects a chain of version 4.

| Rejected | Why |
|---|---|
| The ledger restores its highest expiry time when block time passes it | It protects nothing while the clocks are still slow. It needs a list in the state, because one fault a year ahead would hide every later one. |
| The ledger lowers the expiry time only if block time falls into a range that it had jumped over | Clocks that are two hours fast for three days fall into no such range, and their correction would stop payments for up to two hours. |

**Cost.** After fast clocks, there is one moment, three minutes after their last date, at which unsent orders that are over a minute old become `TOO_OLD`. New orders are never refused.

**Tests.** The client's `RetentionTest.paysNoForgottenOrderAfterSlowClocksLowerTheExpiryTime`. In `HorizonTest`, `keepsAnOrderExpiredAfterBlockTimeFallsFalsely`, `keepsAnOrderExpiredWhileBlockTimeIsBehindTheClientsClock` and `expiresAnOrderOfFastClocksOnceTheTimeOfTheirLastBlockHasPassed`, whose model of a client now has the rule.

## What remained

[The next fix](fast-clocks-paid-twice.md) has the present state.

A client whose trust anchor is from a later epoch lacks that header, and libraries of 0.4.0 lack the rule.

If the gateway's clock was wrong together with the replicas', the same times occur twice by every clock. A repeat pays again during their second pass, and for three minutes after it. Before the fix, that lasted for a further retention. `HorizonTest.expiresAnOrderOfFastClocksBeforeItIsForgotten` stays an expected failure.
During that pass, a repeat and a new order have the same creation time, so only the id tells them apart:

| Option | Why not |
|---|---|
| Refuse the orders of those times | The ledger knows only an upper bound of the false creation times, since a gateway can be less fast than the replicas. That refuses all orders until the date comes. Even with equal offsets, payments stop for as long as the fault lasted. |
| Lower no mark, so that the horizon waits | The index grows until the date comes, by 30 GB of memory a day at the peak. Eleven clocks could cause that in seconds, with no gateway's. |
| Keep only the falsely dated heights | It is bounded, and **not built**. The retained heights would become several ranges, in the state, the lookups, the merges and transfers of runs, the replay and the audit. It cannot help with ids that were forgotten before the correction. |
