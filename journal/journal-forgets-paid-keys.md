# A journal forgot paid keys

**Found by** an independent test of the client library.

**How it showed.**

- `open()` of a copy without the file `journal` started an empty journal and overwrote the intact `keys-N`. A paid key with a new reference was paid again.
- `open()` accepted a `keys-N` with a zeroed sector, and later `submit` calls threw.
- An application copied its open journal with `Files.copy`. A second process then opened the directory and overwrote the first one's frames.

**Causes.** A missing main file meant a new journal. A table was checked only for its length. `FileChannel.tryLock` takes a POSIX lock, which ends when the process closes any descriptor of the file.

**Fix.** `open()` refuses a directory that has a table or a non-empty `lock` and no main file; `lock` gets a byte once the main file is durable. It verifies the checksum of every record.
`JournalLock` takes an open file description lock, which also excludes the POSIX lock of earlier versions. Its constants for macOS are from that system's `fcntl.h`, and have not been run.

`flock` does not exclude those versions. A process id in the lock file means nothing between containers. Replicas keep `DirectoryLock`, because no application code runs in their processes.

**Cost.** `open()` reads all tables, 192 bytes for each retained transfer. The lock calls the C library, so Java 21 prints a warning without `--enable-native-access`.

**Tests.** In `ClientJournalTest`: `refusesADirectoryWithoutItsMainFileAndKeepsTheTables`, `forgetsNoKeyOfADamagedOrMissingTable` and `keepsItsLockWhenTheProcessReadsTheLockFile`.
