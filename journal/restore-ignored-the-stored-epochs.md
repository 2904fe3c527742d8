# A restore took retired keys for current ones

**Found by** a code review. With the genesis as `genesis_file`, `backup restore` accepted a backup of epoch 0 whose snapshot the retired keys of that epoch had forged.

**Cause.** The newest committee came from `genesis_file` and the backup alone, although the signer directory had later epoch records.

**Fix.** The command also reads `epochs.trust`, as the node and `trust export` do.

**Cost.** A backup that only retired keys certify is executed from the genesis, so it needs the whole log.

**Test.** `ExportAccountsTest.checksARestoredSnapshotAgainstTheEpochsOfTheSignerDirectory`.
