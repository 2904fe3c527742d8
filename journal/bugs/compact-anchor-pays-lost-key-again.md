# A client with a compact anchor pays a lost key again

**Found by** an independent test of [the search for lost keys](delayed-order-needed-a-second-replica.md). It is not fixed, and has no test yet.

**How it shows.** A bank runs `complete-import --no-keys`, which confirms that it repeats no old order. A new client with a compact trust anchor then repeats an order of a command of 0.3.0, and pays it again (two of two runs). With the genesis as its anchor, or with the import's marker, it gets the old payment.

**Cause.** Without all epoch records, `LostKeyFinder` does not ask for the upgrade block. It then takes the missing marker for a chain that was never upgraded.

**A likely fix.** Load the omitted records before that conclusion.
