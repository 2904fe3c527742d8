# The cache of epoch records locked a user out

**Found by** an independent test based on other systems' bug reports. After an epoch change, commands exited with 3 if root had created `genesis.json.epochs.lock`, or if the user had no writable directory.

**Cause.** Opening the cache needed write access, and a command knew only one location.

**Fix.** A command reads a cache that it cannot write, and stores in the user's state directory. If that fails too, it keeps the records in memory and warns.

**Cost.** A user without any writable directory fetches the newer records in each command.

**Test.** `EpochRecordFilesTest.usesTheStoredEpochsWithoutWriteAccess`.
