# GetGateway reported a revocation that never committed

**Found by** an independent test of the core. Two of four disks stalled while a revocation was proposed. `getGateway` answered `revoked=true` without the stale mark, and `revoked=false` after a restart.

**Cause.** The read took the ledger after its speculative blocks. Accounts and suspensions were already read at the committed height.

**Fix.** A gateway's existence, key and revocation are read at the committed height. The ledger keeps the height of a revocation in memory; a snapshot is committed, so it needs none.
The used numbers still include uncommitted blocks. They tell a sender which numbers to avoid, for which that is the safe side, and they never gave an outcome.

**Cost.** None.

**Test.** `GatewayReadTest`.
