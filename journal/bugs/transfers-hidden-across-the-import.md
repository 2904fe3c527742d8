# A replay drops transfers that were hidden across the upgrade from 0.3.0

**Found by** a review of the known limits. **Open.** If more than `f` faulty seats hide a saved branch of versions 1 to 3 until the upgrade block is final, the replay leaves its entries out. They are reverted with proof.

**What the data allows.** It depends on the sending bank's import when the branch appears. This is from reading the rules, and no fix was built.

| The bank has | A replay of the old transfer |
|---|---|
| Imported its key | Is wrong. The import was `CANCELLED`, which proves finally that the key never pays, so the bank may have paid under another key. |
| Completed its import without that key | Can pay twice. The order may have been repeated, and the old entry has no payment id that would show it. |
| Imported nothing for it, and is still importing | Is safe. A later import finds the number used. |

Only the last row can be fixed, and it lasts from the upgrade block until that bank's import. The fix needs a search of the winner's imports, and replay blocks that mix a gateway's sequence numbers with payment ids, together with the claims and reservations of version 3.
No reader of version 4 has seen such a block.

**Tests.** The ledger's `UpgradeTest.replaysAnOlderTransferOfABankThatHasImportedNothing` is an expected failure, and `leavesOlderEntriesOutOfAReplayOfVersion4` has the first row.
