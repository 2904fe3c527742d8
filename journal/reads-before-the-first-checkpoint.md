# Reads before an epoch's first checkpoint

**Found by** independent tests of the public interface and of the known issues. With one of four replicas down after an epoch change, lists and statements failed, and `gateway limit` denied a gateway of the genesis.

**Cause.** Only the read of one account accepted a closed epoch's checkpoint from a quorum. The listing called it invalid, and `getProvenLimits` returned null.

**Fix.** Both use `ClosedCheckpointCheck`, and such a listing is stale. A gateway that the old checkpoint lacks gives `UnavailableException`, since it may have been registered later.
A proof that a number is unused still needs the newest epoch, because its reader has no quorum to ask.

**Cost.** One more call to each replica, only in that state.

**Tests.** `ClosedEpochReadTest` and `AccountListingTest`.
