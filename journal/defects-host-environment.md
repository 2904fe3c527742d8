# The host behaved differently from the tests

**Root cause.** The code relied on the usual behavior of a connection pool, a PKCS#11 module, the locale, the file system or a parser. The tests had one user, one locale, a device that never failed and well-formed arguments.

**What prevents it.** The relays set and restore what they need of a connection, and `PostgresTransactionTest` runs them on PostgreSQL. `ModuleLifecycle` initializes a failed module again. `CommandRunner` checks the arguments and the output of every command, and `DurableFiles.resolveOutput` the files that one replaces.

## A relay misjudged what the database had committed

**Found by** an independent test of the SQL connectors' leads.

**Symptoms and causes.** On an H2 pool at `READ UNCOMMITTED`, a relay paid an order that was then rolled back, because it kept the pool's level.
On PostgreSQL, a handler that ignored its own `SQLException` left paid orders `OPEN` without a warning: the server turns that commit into a rollback, and the driver reports success.

**Fix.** `Sql` raises the level to `READ COMMITTED`. Both relays read their first write back after the callbacks. Any statement would do on PostgreSQL, but H2 rolls back a deadlock's victim and then accepts
further statements, which booked a transfer twice in a test.

**Cost.** One query for each transaction with callbacks.
**Tests.** `OrderRelayTest.sendsNoUncommittedOrderFromAPoolThatReadsUncommittedRows`, its two tests that start with `notices`, and `FeedRelayTest.booksOnceAfterARollbackThatTheBooksIgnore`.
The PostgreSQL test first passed without the fix: the fault shows only if the error is in a transaction's last callback.

## The relays stalled on their database

**Found by** an independent test of the SQL connectors on PostgreSQL.

| Symptom | Cause | Fix |
|---|---|---|
| A paused host with 20 threads blocked `addOrder` on the others for 65 to 90 s | Each of its waiting sessions got the lock in turn, and kept it for the idle timeout | The wait has a `lock_timeout` of 1 s under a savepoint. Only a running host waits again. |
| On a `SERIALIZABLE` pool, payments lagged by 15 to 30 s | Each serialization failure ended the session for 1 s, so the next transaction was larger and failed again | Repeat at once, with a quarter of the outcomes |
| A connection that stopped answering stopped a relay silently | The driver has no network timeout by default | 30 s, unless the pool has one |

Running the relays at `READ COMMITTED` would also end the conflicts. But a callback that reads and then writes a balance may rely on the pool's level.

**Pauses without a takeover.** `BankFaultTest` had always counted some. With seed 13 and a log of each pause, 2 of 13 had no finished order, and both lay inside a fork, where nothing becomes final.
In five others the paused host held a lock, and the other host continued after H2's 5 s. The suspected stream takeover is no cause: a replica tells the earlier stream to ask again.

**Cost.** A transaction's first `addOrder` has four more round trips, two of them under the gateway's lock. Later ones have one more, and no savepoint, because PostgreSQL slows down beyond 64 subtransactions.
**Tests.** `PostgresTransactionTest`, and `OrderRelayTest.storesOutcomesInSmallerTransactionsAfterSerializationFailures`.

## The fix for a paused host broke XA transactions, and hid deadlocks

**Found by** an independent test of that fix, before any release had it.
On PostgreSQL, `addOrder` always failed in an XA transaction. Two transactions that added orders to two gateways in opposite order waited for ever.

**Cause.** A waiter left the lock's queue each second through a JDBC savepoint, which the driver refuses in an XA transaction. That second equals the server's `deadlock_timeout`, so the wait ended before the server looked for a deadlock.
**Fix.** The savepoint is an SQL statement, and the wait is one second longer than `deadlock_timeout`.

**Cost.** With a `deadlock_timeout` of 4 s or more, a paused host's waiters again hold the row in turn.
**Test.** `PostgresTransactionTest.addsAnOrderInAnXaTransaction` and `letsTheServerDetectADeadlockOnTwoGateways`.

## A reconciliation reported false differences behind PgBouncer

**Found by** an independent test of the SQL connectors, with `pool_mode = transaction`. The application's own transactions also failed with serialization errors.

**Cause.** PostgreSQL's driver implements `setTransactionIsolation` for the session. The setting, the snapshot and the reset reached three server connections.
**Fix.** `SET TRANSACTION ISOLATION LEVEL REPEATABLE READ` is the snapshot's first statement. It costs nothing.

**Test.** `PostgresTransactionTest.readsOneSnapshotWithoutChangingTheSession`.

## The relays left pooled connections without auto-commit

**Found by** an independent review. With a pool that does not reset the mode, the application's next statement on that connection would never commit.

**Cause and fix.** `Sql.runTransaction` turned auto-commit off and left it so. It now restores the mode after a commit or a successful rollback. That costs nothing.

**Test.** `SqlTest`.

## A replica never signed again after an outage of its token

**Found by** an independent test of the operator's tools, which took a SoftHSM token away for 5 s.

**Cause.** The module was initialized once for the process, and does not find a lost token again. New sessions kept failing.
**Fix.** If a new session fails too, `ModuleLifecycle` calls `C_Finalize` and `C_Initialize` while no other call runs, at most once a second. Sessions of an earlier generation are discarded, because their handles can be reused.

**Cost.** The module's other keys log in again after each reset. A module that other code in the process initialized first is never reset; code that initializes it later loses its sessions.
**Test.** `Pkcs11ProviderTest.signsWithEveryKeyAgainAfterAnOutageOfTheDevice`.

## A token that returned before its keys was never used again

**Found by** an independent test of the operator's tools, which copied a SoftHSM token back file by file.

**Cause.** The module listed the objects while there were none. A missing key counted as a configuration error, after which the module was not initialized again.
**Fix.** Once a key has been opened, its absence is a failure of the device.

**Cost.** While a key is missing, its module is initialized again at most once a second.
**Test.** `Pkcs11ProviderTest.signsAgainIfTheTokenReturnsBeforeItsKeys`.

## A node that started before its token had keys stayed down

**Found by** a review of [the fix for a running node](#a-token-that-returned-before-its-keys-was-never-used-again).
With a SoftHSM token that had no keys yet, `node start` exited with 2, after which the systemd unit does not restart it.

**Cause.** A key that had never been opened counted as a configuration error, although a token that is starting gives the same answer.
**Fix.** A missing key is always a failure of the device, as a missing token is. The exit code is 3.

**Cost.** A wrong `object` or `id` also gives exit code 3, in every command, and systemd retries it. A refused PIN still gives 2 at a start.
**Test.** `Pkcs11ProviderTest.reportsAnAbsentKeyAsUnavailableWithoutRepeatingThePin`.

## Each key of a token presented a refused PIN again

**Found by** a code review. A second key of one SoftHSM token presented the PIN that the token had just refused. A few attempts lock a token.

**Cause.** Each key remembered its own last refused PIN, but the token counts the attempts.
**Fix.** The process remembers every refused PIN of each token, and serializes the logins to it.

**Cost.** A PIN that becomes valid after its refusal needs a restart of the process.
**Test.** `Pkcs11ProviderTest.presentsARefusedPinOnceForAllKeysOfAToken`.

## An outage of the signing device ended a feed

**Found by** an independent test of the SQL connectors: `FeedRelay.run()` threw `KeyUnavailableException` if the device failed while a stream was opened.

**Cause.** `GrpcFeedTransport` signed its access token itself. Every other call uses `Caller.createHeaders`, which turns the outage into an ordinary retry.
**Fix.** The feed uses that too. It costs nothing.

**Test.** `FeedConnectionTest.isUnavailableWhileTheKeysDeviceIsDown`.

## The locale changed idempotency keys and class names

**Found by** independent tests of the payment commands, and of faults that other projects have reported.

**Symptoms.** `--idempotency-key Müller-17` paid twice between a job with `LC_ALL=C` and a UTF-8 terminal, and `Möller-18` got the receipt of `Müller-18`.
Under `ar_SA`, every pacs file was "newer than this release supports".

**Causes.** The JVM decodes arguments in the locale's encoding, and replaces each undecodable byte with U+FFFD. `String.formatted` uses the default locale's digits, also in a class name.
**Fix.** `CommandRunner` refuses any argument with U+FFFD, and sets the default locale to `Locale.ROOT`. That covers file names and the record of signed waivers too.
A single-byte locale decodes UTF-8 without an error, so a key that is not ASCII also needs a UTF-8 locale, and normalization form C.

Allowing only ASCII, as CSV files do, would have left users unable to repeat an existing key. Normalizing a key would have paid an existing one again.

**Cost.** Such a key is now refused outside a UTF-8 locale.
**Test.** `ProcessEnvironmentTest`. Its first check of digits passed without the fix, because `InvalidDataException.require` already used the root locale. It now reads a real message.

## A truncated reference was padded and paid

**Found by** an independent test of the payment commands: a `--reference` without its last digit was paid under another UUID, which the payee could not match.

**Cause.** picocli converts a `UUID` option with `UUID.fromString`, which accepts short groups.
**Fix.** The option goes through `Payment.parseReference`, like those in files. It costs nothing.

**Test.** `ProcessEnvironmentTest.refusesATruncatedReference`.

## One bank's invalid address stopped every bank's commands

**Found by** an independent test of the operator's tools.
A bank signed its own seat with a trailing space in its gateway address. After the change, every bank's payments, revocations and proposals failed with "Unparseable port number".

**Cause.** Only `member create` checked addresses, and the client threw while it created the channel, outside its handling of a failed call.
**Fix.** The client takes an invalid address for one at which nothing listens. `proposal sign` and `member ready` refuse such a seat. Epoch records stay valid with any address, since released chains can have one.

**Test.** `InvalidAddressTest`.

## Commands exited with 0 after their output had failed

**Found by** an independent test of the payment commands: `account statement > file` on a full disk left a truncated file and exited with 0. So did every list.

**Cause.** A `PrintWriter` swallows errors, and only the CSV and camt.053 paths called `checkError`.
**Fix.** `CommandRunner` checks standard output once, after any command. The exit code is 3, because 1 would claim a final rejection. It costs nothing.

**Test.** `ProcessEnvironmentTest.exitsAsUnavailableIfStandardOutputFails`.

## An output replaced a private key

**Found by** an independent test of faults from public bug reports. `transfer get --receipt gateway.key` and `trust export admin.key` replaced the key with JSON, and exited with 0.

**Cause.** An atomic rename replaces whatever has the name. `receipt finalize`, `evidence export`, `--results` and `--status-report` did the same, and each replaced a symbolic link instead of its target.
**Fix.** `DurableFiles.resolveOutput` follows links, and allows only an absent file, an empty one, or one of the same kind. `--receipt` and `--results` are checked before anything is sent. All other outputs create a new file.

**Cost.** A damaged earlier output must be deleted by hand.
**Test.** `OutputFilesTest`.

## Concurrent signatures of one file were lost

**Found by** an independent test of the operator's tools. Four `proposal sign` commands exited with 0, and the file kept one or two signatures.

**Cause.** Each read the file and replaced it, without a lock. `genesis sign` did the same.
**Fix.** Both hold `FILE.lock` from the read to the write, unless they have `--output`.

**Cost.** The empty lock file stays.
**Test.** `EpochRecordFilesTest.keepsEverySignatureOfConcurrentCommands`.

## A second user could not sign a file in place

**Found by** a code review of [the lock for signatures](#concurrent-signatures-of-one-file-were-lost). In a shared directory, only the first user could write the lock file.

**Cause.** `FILE.lock` stayed with its creator's umask, and an exclusive lock needs write access.
**Fix.** `proposal sign` and `genesis sign` create it with mode 0666. The lock of an epochs file keeps its mode, because a failure to open it selects the user's own file.

**Cost.** Every user who can enter the directory can write to the lock file, which is never read.
**Test.** `EpochRecordFilesTest.createsASignatureLockThatEveryUserCanAcquire`.

## The cache of epoch records locked a user out

**Found by** an independent test based on other systems' bug reports. After an epoch change, commands exited with 3 if root had created `genesis.json.epochs.lock`, or if the user had no writable directory.

**Cause.** Opening the cache needed write access, and a command knew only one location.
**Fix.** A command reads a cache that it cannot write, and stores in the user's state directory. If that fails too, it keeps the records in memory and warns.

**Cost.** A user without any writable directory fetches the newer records in each command.
**Test.** `EpochRecordFilesTest.usesTheStoredEpochsWithoutWriteAccess`.

## The old chain's epoch records stopped the commands of a new one

**Found by** an independent test of the runbook. After a new genesis replaced `genesis.json`, every command exited with 3.

**Cause.** The file of stored records is named after the genesis file, not after the chain.
**Fix.** If that file is of another chain, a command leaves it unchanged and uses the user's own, which is named after the chain. A path that a program passes to the library is still refused, with both chain ids.

**Cost.** A command reads the file once more.
**Test.** `EpochRecordFilesTest.keepsTheEpochsOfAnotherChainWhoseGenesisHadTheSameName`.

## A `BUCKET` file from an editor was refused

**Found by** a review of [moves after a bucket's loss](defects-scrub-and-backup.md#a-node-archived-nothing-more-after-its-bucket-had-lost-objects). The node asks the operator to write one line to `BUCKET`. Without a final newline, or with CRLF or a byte order mark, it kept logging "does not name this bucket".

**Cause.** The file was compared byte for byte.
**Fix.** The comparison ignores a UTF-8 byte order mark and surrounding whitespace, also for `ARCHIVE`. The message names the encoding.

**Cost.** None.
**Test.** `ObjectScrubTest.acceptsAManuallyWrittenBucketFile`.
