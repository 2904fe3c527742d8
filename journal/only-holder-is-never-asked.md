# The only holder of the blocks was never asked

**Found by.** An independent test of the core. Seven replicas without data, 280 ms apart, never asked the observer that had every block.

**Cause.** `SourceSelector` asked other peers only while no signer was eligible, and a miss excluded a signer for only 250 ms.

**Fix.** Once every available signer was asked for an item, all peers take turns.

**Options and wrong guesses.** A longer exclusion would only move the round trip at which it fails.

**Cost.** A repeated request can go to peers that lack the item before it returns to a signer.

**Test.** `SlowLinkSyncTest.asksAnObserverOnceAllDistantSignersLackTheHeaders`.
