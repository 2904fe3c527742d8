# A replay drops transfers that were hidden across the upgrade from 0.3.0

**Found by** a review of the known limits. **Open.** If more than `f` faulty seats hide a saved branch of versions 1 to 3 until the upgrade block is final, the replay leaves its entries out. They are reverted with proof.

**What the data allows.** It depends on the sending bank's import when the branch appears. This is from reading the rules, and no fix was built.

| The bank has | A replay of the old transfer |
|---|---|
| Imported its key | Is wrong. The import was `CANCELLED`, which proves finally that the key never pays, so the bank may have paid under another key. |
| Completed its import without that key | Can pay twice. The order may have been repeated, and the old entry has no payment id that would show it. |
| Imported nothing for it, and is still importing | Can pay twice too. See below. |

The last row first looked safe, because a later import finds the number used. But the ledger cannot know that the import is later. `OldLog` reads the used numbers once, at its start, and an unpaid key gets no entry. So this order is possible:

1. The import reads that the number is unused, and lists the key as `UNPAID`. The ledger has no entry of the bank yet.
2. The hidden branch appears, and the replay applies the transfer.
3. The import finishes in the new epoch, and the application submits its unpaid order, whose id is unused.

So in every row, a replay by the ledger can pay twice, while leaving the entry out reverts it with proof, as promised. The first two rows have no fix at all. The last would need an import that is bound to one epoch, and replay blocks that mix sequence numbers with payment ids, which no reader of version 4 can verify. It would help only between the upgrade block and that bank's import.

**Tests.** The ledger's `UpgradeTest.replaysAnOlderTransferOfABankThatHasImportedNothing` is an expected failure, which the ledger alone must not make pass, and `leavesOlderEntriesOutOfAReplayOfVersion4` has the first row.

## A second look, before version 5 was fixed

The ledger alone could close the race above: it replays the transfer, lists its number in the state, and rejects `CompleteImport` until an import has bound each listed number. That was not built:

- It is safe only for a bank that has imported nothing. The state of version 4 does not record that, and a cancelled import leaves no number there. So it would not help a chain that release 0.4.0 has upgraded.
- It still needs replay blocks with sequence numbers after the upgrade block. The search for [lost keys](lost-journal-paid-through-the-library.md) and the import both rely on those numbers never changing again.
- The first two rows, and so the known issue, would stay. Each reversal has its proof.

## Why the first two rows have no fix

Take two runs in which the hidden transfer is saved, and the bank's import finds its number unused.

1. The application leaves the order alone.
2. The application pays it again under a new key, as a final cancel allows. Or it repeats the unpaid key, of which the ledger sees only a hash.

A third run has the entries of the second, but the new payment is a separate order with equal values. The ledger's input is the same in the last two, so every rule that replays the transfer in the third pays twice in the second. Comparing values would revert the third and miss a repeat with a corrected amount. In the first run, the repeat can still come after the replay. An old transfer with a reference is no exception, because the new order may have another one.
