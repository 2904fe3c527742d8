# Concurrent signatures of one file were lost

**Found by** an independent test of the operator's tools. Four `proposal sign` commands exited with 0, and the file kept one or two signatures.

**Cause.** Each read the file and replaced it, without a lock. `genesis sign` did the same.

**Fix.** Both hold `FILE.lock` from the read to the write, unless they have `--output`.

**Cost.** The empty lock file stays.

**Test.** `EpochRecordFilesTest.keepsEverySignatureOfConcurrentCommands`.
