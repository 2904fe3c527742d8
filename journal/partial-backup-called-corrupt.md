# An intact backup was called corrupt after a key change

**Found by** an independent test of the operator's tools. The backup of a backfilling node no longer restored after three of four keys had changed: "the block at height 1 is missing or corrupt".

**Cause.** [A snapshot of retired keys](retired-keys-certify-a-snapshot.md) is checked by executing the log from the genesis, which this backup lacked.

**Fix.** The refusal is needed, and stays. Its message names the cause and the remedy.

**Test.** `ExportAccountsTest.namesTheRetiredKeysOfABackupThatLacksTheBlocksToCheckThem`.
