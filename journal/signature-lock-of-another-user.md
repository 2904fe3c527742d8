# A second user could not sign a file in place

**Found by** a code review of [the lock for signatures](concurrent-signatures.md). In a shared directory, only the first user could write the lock file.

**Cause.** `FILE.lock` stayed with its creator's umask, and an exclusive lock needs write access.

**Fix.** `proposal sign` and `genesis sign` create it with mode 0666. The lock of an epochs file keeps its mode, because a failure to open it selects the user's own file.

**Cost.** Every user who can enter the directory can write to the lock file, which is never read.

**Test.** `EpochRecordFilesTest.createsASignatureLockThatEveryUserCanAcquire`.
