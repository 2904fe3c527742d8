# The ledger's rules for payment ids

**Problem.** The ledger executed each `(gateway, sequence)` once, and clients kept the map from orders to numbers. That map can be lost, copied or forked,
which caused 29 of 38 known issues. Version 4 moves the identity into the ledger. [The rules](../docs/ledger.md) had two reviews before this work. This entry has the decisions and the further flaws.

## Where the ids are

A retention holds up to two billion keys, so they are in the store's index, and the executing thread must not read it.
The ledger has a table of its newest blocks. A worker's lookup is usable if it is of the same branch and reaches the table's floor.

| Option | Verdict |
|---|---|
| One table with deletion | Not built. Each eviction is one more cache miss for each key. |
| Segments of 2^18 keys, evicted whole | Chosen. A search skips the segments that the lookup covers. An undo removes the last row, which restores its slot exactly. |
| A table of the whole winner for a recovery's preview | Not built. A minute at 300,000 transfers a second is 1.3 GB. |
| A bound of 32 segments, and then an exception | Chosen. The preview gives up, and the replay runs once the index has the winner. A follower without an index has the same bound. |

`LedgerBenchmark`, with 10 million accounts, random ids and references, and lookups that are 100,000 transfers old. These are nanoseconds for each transfer on the executing thread.
The versions ran alternately, on 32 cores that other jobs loaded to between 33 and 96, so only the ratios mean much.

| Version | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| 0.3.0 | 832, 826 | 602, 566 | 590, 579 |
| Prefetch of the newest segment | 1,405, 1,569 | 1,245, 1,134 | 1,154, 1,310 |
| Prefetch of the newest two (chosen) | 1,392, 1,359 | 988, 880 | 971, 903 |

So execution costs about 1.6 times as much, and 300,000 transfers a second take 26% to 42% of that thread. The first guess, that one segment is enough to prefetch, was wrong: most lookups end in the one before.
Undoing 2 million transfers takes 0.6 to 0.8 s (before: 0.7 to 1.0), and replaying them 1.2 to 2.2 s (1.2 to 1.8), without the index's own cost.

## Flaws of the design, and their fixes

1. **A false clock could stop all orders for good.** The design lowers the marks' times when block time falls, but not the expiry time. One from the far future makes clients refuse every order,
   and the horizon moves only after new entries. It is now lowered to the block's time plus the margin, so the refusals end after an hour. The time of the last move is lowered too.
2. **A longer retention could expire current orders.** The margin is a 24th of the retention. Going from one day to 30 would put the expiry time six hours into the future.
   The state now stores the expiry time at each move, and a move never lowers it.
3. **The marks had no bound.** With a small count and a long time, every block gets one: 1.7 million a day at 20 blocks a second. A mark now also needs 1/1,024 of the retention's time. That only retains ids longer.
4. **A replay could turn an import into a rejection.** A revoked gateway's applied entry becomes `REJECTED_GATEWAY_REVOKED`, which proves that its key paid nothing. For an import that is false. It is now skipped.
5. **A malformed entry could take the id of a key that was still to be imported.** The design skips only transfers and cancels during the import. Now every other operation is skipped too.
6. **A stolen admin key could complete the import through a replay**, after its replacement was final. Old keys could then pay again. `CompleteImport` now has the authority of an approval.
7. **Claims cannot leave the state at the upgrade block.** A replay of version 3 can follow an upgrade block that was not final. They leave with the reservations at the bank's `CompleteImport`. Used numbers stay, because they prove reversals.
8. **Old blocks can pay one reference any number of times.** Equal keys in a table with linear probing cost quadratic time, so a new row takes over the slot of an equal one.
9. **A short retention paid an order twice.** A gateway accepts a creation time that is a minute ahead, and the margin was a 24th of the retention. With 20 s, an order dated 58 s ahead was paid at heights 86 and 516 of a real cluster.
   The margin is now at least two minutes, and the commands refuse a retention below five, under which new orders would be too old. A minimum of an hour was rejected, because no test on real processes could then reach the horizon.
   So was holding an order until its creation time, which delays every host whose clock is behind its database's.

A suspended bank can consume 64 ids in a block. That is at most about a tenth of the default count in a day, at 20 blocks a second.

## A horizon of another branch

A group first named its horizon by height only. In a fork that outlasts the retention, a gateway can sign one order for both branches. If the other branch had more blocks, that signature became valid
on this one after it had forgotten the id, and paid again. `HorizonTest` reproduces it.

| Option | Result |
|---|---|
| The horizon's block hash in the group | Rejected: 32 bytes for each group. A shortened hash is not safe, because the forking replicas choose both blocks. |
| The expiry time in place of the height | Rejected. After false clocks two horizons can have one expiry time, so a signature could outlive its id on a single branch. |
| Both | Chosen, at 8 bytes. A client signs only an order that is newer than the signed expiry time, and a forgotten order is older than the previous horizon's. That holds across branches. |

## Found and left

- A revoked gateway's displaced cancel still consumes its id. Skipping it could pay an order whose sender had seen the saved cancel. The stolen key could use up those ids before its revocation anyway.
- A duplicate whose first payment a replay has only deferred is skipped, although a retry pass may pay the reference. Its sender repeats it and gets the same rejection.
- A replica takes the verdicts on ids from a certified block, as it takes those on signatures. Only an audit finds a repeat that a faulty quorum certified.

## Checks

- Removing `5_retry_lookup`, `recheck_duplicate`, `mark_outside_replay`, `clamp_marks`, `sign_horizon`, `7_old_segments`, `import_before_use`, or the omission of older entries from a replay fails at least one named test each.
  The model's `refuse_expired_order` and `import_after_replay` are the client's, and consensus chooses a decision's version.
- 6,000 random chains of versions 1 to 3, each with three epoch changes, claims and reservations, gave the same outcomes and final state roots under the jars of 0.3.0 and under this code.
