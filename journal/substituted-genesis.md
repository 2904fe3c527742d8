# A coordinator could substitute the genesis

**Found by** an independent test of the operator's tools. The coordinator sent a genesis with the banks' replica keys and its own admin keys. `node init`, `node start` and `genesis verify` accepted it, and the coordinator emptied an account.

**Cause.** Approvals were checked with the admin keys of the same file, and `node init` compared only the transport and replica keys.

**Fix.** `node init` requires the bank's own member file, and a genesis seat must equal it. Its admin key has then approved this very file. `genesis verify --member` gives gateway hosts the same check, and without that option no longer says that the banks approved.
A check without a new argument was rejected: the replica key signs nothing in the ceremony, and `genesis sign` can run on another machine.

**Cost.** `node init` needs `--member` for a genesis seat too.

**Test.** `GenesisCeremonyTest.refusesAGenesisThatOnlyTheCoordinatorsKeysApproved`.
