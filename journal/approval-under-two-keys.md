# A proposal that took effect exited with 3

**Found by** a failure of `ConsortiumTest.opensAFundingAccountFromSignedCopies`.

A bank had signed under its old and its new admin key. `proposal submit` kept one entry for each bank, and asked with the last applied bank's whether the decision was in force.
If that was the old key's entry, every replica refused it until the timeout. It now asks with the entry that got the receipt.

The cause was found by reading. That test shows it only for some orders of the random keys and of the blocks.
