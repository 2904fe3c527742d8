# The old chain's epoch records stopped the commands of a new one

**Found by** an independent test of the runbook. After a new genesis replaced `genesis.json`, every command exited with 3.

**Cause.** The file of stored records is named after the genesis file, not after the chain.

**Fix.** If that file is of another chain, a command leaves it unchanged and uses the user's own, which is named after the chain. A path that a program passes to the library is still refused, with both chain ids.

**Cost.** A command reads the file once more.

**Test.** `EpochRecordFilesTest.keepsTheEpochsOfAnotherChainWhoseGenesisHadTheSameName`.
