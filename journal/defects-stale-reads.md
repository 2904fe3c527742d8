# An old state was presented as current

**Root cause.** A replica cannot tell from its own state that it is behind, and a proof shows that a state existed, not that it is the newest. The stale mark was also a separate field, which each caller and output format could drop.

**What prevents it.** `ReadIndex` confirms a read with a quorum, or marks it stale. The client takes the required height from several replicas, and reports an absence only from a read that is not stale.

## Reads without a quorum, and from an excluded replica

**Found by** a check of recorded requests, and an independent test of recoveries. Without a quorum, 54 of 60 balances had no stale mark.
After a recovery, a host with only the genesis file read the old balances and gateways of its bank's excluded replica.

**Cause.** `GetAccount` replaced the view's mark with one that covers only an epoch change. The library's reads of accounts and gateways did not ask a quorum for newer epochs first, and accepted the state `EXCLUDED`.
**Fix.** The replica keeps both marks. Those reads refresh the epochs as the others do, and no read takes an answer in `EXCLUDED` unless `atBank` selects that replica.
`transfer get` and `transfer prove-unused`, which dropped the mark, print it.

**Cost.** A new process asks a quorum once before its first such read, which takes up to 5 s if too many replicas are silent.
**Tests.** `StaleReadTest`, `FaultyReplicaReadTest` and `ExcludedReplicaReadTest`.

## Every balance read waited 5 s in an outage

**Found by** an independent test of the [fix for reads from excluded replicas](#reads-without-a-quorum-and-from-an-excluded-replica), before its release. With two of four replicas paused, each `getAccount` took 5 s instead of 15 ms.

**Cause.** The read first asks a quorum for newer epochs, at most once a second. Without a quorum, that waited for every call's timeout.
**Fix.** A read without a proof does not wait for a replica whose last such call timed out within 60 s. It still asks that replica, and accepts its records when they arrive. Reads with proofs wait as before.

**Cost.** The first read of an outage still takes 5 s, and so does one after 60 s without any. The first read after an outage can precede the recovered replicas' records.
**Test.** `ExcludedReplicaReadTest.readsWithoutWaitingAgainForReplicasThatTimedOutAndAcceptsTheirLateRecords`.

## Reads just after a restart or a partition

**Found by** an independent test of the core. For about 130 ms after each restart, a replica was `ACTIVE` and gave a balance without a final transfer, and without a stale mark.

**Cause.** It counted as caught up with 64 known blocks missing, which suffices for voting, and after a partition with 256.
**Fix.** When it leaves `SYNCING` or `NO_QUORUM`, the replica notes the height of its highest commit certificate, and reports `SYNCING` until it has committed that block. The rules for signing are unchanged.

**Failed attempt.** That alone did not cover a partition, because peers are reachable before their certificates arrive. So `NO_QUORUM` now lasts until the replica sees a new commit certificate.
A replica that was paused or cut off too briefly to notice still answers from its own state: no read asks a quorum.

**Rejected.** Requiring that no block remains. Under load a far replica is nearly always one block behind.

**Cost.** Reads and submissions at that replica begin later, by the time that those blocks take, and after a loss of the quorum by one block.
**Test.** `CatchUpReadTest`.

## An old balance after a replica's pause

**Found by** an independent test of the reads. A replica was paused while a transfer became final. For up to 0.4 s after it resumed, `getAccount` gave the old balance without the stale mark.

**First cause, fixed.** After a long pause, a read began in `NO_QUORUM` and ended in `SYNCING`, which has no mark because it refuses reads.
Reads of a balance, a gateway and a transfer now check the status that their answer states, and are refused. It costs one status refresh for each read of a gateway. The test is `SyncingReadTest`.

**Second cause, fixed.** After a pause below the stall timeout, the replica is still `ACTIVE` and does not know what it missed. That also happened after 1 of 15 pauses of 6 s.

**Fix.** `ReadIndex`: a read waits until a quorum, asked after it arrived, has named locks that the replica has committed. Otherwise it is marked stale after 3 s. That covers accounts, gateways, transfers, listings, block proofs and the start of a feed.
The library's survey of used numbers asks a quorum itself, so it sets `without_confirmation` and is as fast as before.

**Options.** A mark after two idle block intervals would only shorten the window. Asking for committed heights would miss a block that only one replica has committed; a quorum holds its lock.
Taking the highest answer would need certificates, or one liar could stop all reads. A refusal at the timeout would give no balance at all during a stall.

**Cost.** A read takes a round trip to a quorum and up to one commit longer, and one caller's consecutive reads are at least 20 ms apart. While a replica is `ACTIVE` and nothing commits, a read takes up to 3 s; in `NO_QUORUM` it [does not wait](#every-balance-read-waited-5-s-in-an-outage).
Two messages in peer protocol version 3, at most 50 rounds a second for each replica.
**Tests.** `CatchUpReadTest`, `ReadIndexTest`, `ConfirmedReadTest`.

## A feed waited for its confirmation without a timeout

**Found by** a review of the read confirmation, and reproduced in a unit test only.
A feed's confirmation that never completed was never repeated. Its stream then sent nothing, or marked every batch as stale, until the caller left it.

**Cause.** A replica that is discarded, or whose core thread is blocked, does not complete its confirmations. Other reads had a timeout for that, and feeds had none.
**Fix.** A feed's attempt fails after the same 4 s, on the session's clock. The feed then sends batches marked as stale, and tries again.

**Test.** `FeedConfirmationTest`.

## An answer in state RECONFIGURING had no stale mark

**Found by** an independent test of the core, in one random run.

**Cause.** By reading: a query takes the chain head and then the status. If the epoch freezes between the two, the state is new and the mark is old. The race was not repeated on real processes.
**Fix.** A view is stale if either shows an epoch change. Its data is still that of the head, from just before the freeze.

**Test.** `MissedBranchTest.marksAViewAsStaleIfItsStateIsNewerThanItsHead`.

## GetGateway reported a revocation that never committed

**Found by** an independent test of the core. Two of four disks stalled while a revocation was proposed. `getGateway` answered `revoked=true` without the stale mark, and `revoked=false` after a restart.

**Cause.** The read took the ledger after its speculative blocks. Accounts and suspensions were already read at the committed height.
**Fix.** A gateway's existence, key and revocation are read at the committed height. The ledger keeps the height of a revocation in memory; a snapshot is committed, so it needs none.
The used numbers still include uncommitted blocks. They tell a sender which numbers to avoid, for which that is the safe side, and they never gave an outcome.

**Cost.** None.
**Test.** `GatewayReadTest`.

## Reads of a block that a backfill cannot prove yet

**Found by** an independent test of the storage. A replica that rejoined with an empty disk answered `UNKNOWN` for final transfers in 124 of 1,097 calls.

**Cause.** A backfill runs downward, so a block is stored before the history nodes of its proof. `GetTransfer` took a missing proof for a missing result.
During an epoch change it also skipped the check for unindexed blocks, and a feed sent empty batches at such a block.
**Fix.** All three refuse, so the caller asks another replica. It costs nothing otherwise.

**Test.** `BackfillReadTest`.

## Proven reads lacked final transfers

**Found by** independent tests of the client library and the SQL connectors. While the bank's own replica was behind, a balance after `awaitCheckpoint()` lacked a final transfer and was not stale,
`reconcileBooks` found no difference in books that lacked 20 payments, and `transfer find` missed a transfer.

**Cause.** All took the final height from one replica, which answers status calls in any state. Nothing compared the answer with that height, and a reconciliation ignored the stale mark.
**Fix.** `QueryClient.findFinalHeight` asks a quorum too. A height that only a few claim needs its block's proof, so that a liar cannot make every read stale. The client remembers the height, prefers an answer
that reaches it, and marks any other stale. A reconciliation repeats a stale listing until its timeout.

**Cost.** One status call to every replica, and usually one block proof, for each `awaitCheckpoint()`.
**Tests.** `FaultyReplicaReadTest.includesAFinalTransferThatTheOwnReplicaLacks` and `AccountListingTest.reconcilesNoBooksWithAStaleListing`.

## An unknown final height counted as 0

**Found by** an independent test of reads under faults.
All replicas were killed after a final transfer. A client called `awaitCheckpoint()` while only one had returned. Five seconds later its proven balance lacked the transfer, and was not marked stale.

**Cause.** With too few statuses and no proof from a syncing replica, `findFinalHeight` returned 0, which every checkpoint covers. By reading, the search for a paid UETR and `transfer find` would have scanned nothing.
**Fix.** A final height is current only if it reaches the claim of an active replica. Otherwise `awaitCheckpoint` leaves it unresolved, and the next answer that is not stale is compared with the final height of that time.
`findFinalHeight` also accepts `f + 1` replicas that are not syncing, so that searches keep working in an epoch change.

**Cost.** That read asks for the statuses again, and can be marked stale although it covers the earlier height.
**Test.** `UnknownFinalHeightTest`, of whose three cases two fail without the fix.

## A replica that had just been partitioned set the final height

**Found by** an independent test of [the fix for an unknown final height](#an-unknown-final-height-counted-as-0).
A client reached one replica of seven, and called `awaitCheckpoint()` in the second after that was partitioned. When the partition ended, its proven balance lacked a final credit for about 3 s, without a stale mark.

**Cause.** One active status made the height current, and a status needs no confirmation by a quorum.
**Fix.** Without a quorum of active statuses, `awaitCheckpoint` reads a block, which a quorum must confirm, and then takes the height again. Otherwise the height stays unresolved.

**Cost.** A client that reaches fewer than a quorum makes one more read and asks for the statuses twice. With two of four replicas hanging, an independent test measured 20 s instead of 10 s.
**Test.** `UnknownFinalHeightTest.takesTheHeightAgainIfOnlyOneReplicaWasActive`.

## A crash lowered the final height, and a UETR was paid again

**Found by** an independent test of [the fix for an unknown final height](#an-unknown-final-height-counted-as-0).
All four replicas were killed just after a library transfer's final receipt, and three returned with a lower final height. A proven balance lacked the transfer without a stale mark.
A message with its UETR passed the search through another gateway, and was paid when the fourth replica returned.

**Cause.** A final receipt is sent before its certificate is on disk. The block and its votes are durable, so nothing is reverted, but the clients took the reported final height for complete.
**Fix.** `awaitCheckpoint` requires the height that `f + 1` active replicas have committed. The UETR search continues after the reservation, whose finality covers every earlier block.
Syncing the certificate would not suffice, since its only holder can be the replica that stays down.

**Failed attempt.** Waiting for finality before the search stopped `--wait saved` during a finality stall, which the manual permits.

**Corrections,** after an independent test of this fix. A height of a displaced branch kept later reads stale; it now falls to the new epoch's start (`requiresNoHeightOfADisplacedBranch`). A client of one replica still used the final height.
The continued search reported `AM05` for a payment that the repeat's search could omit; it now reports `PDNG`.

**Cost.** While finality is stalled, every proven read after `awaitCheckpoint` is marked stale. A message with UETRs opens `f + 1` more feeds for a few blocks.

**Still open.** With `--wait saved` the reservation need not be final, so the search misses that payment (`PaymentFileTest.findsAPaidUetrWithoutFinality`, an expected failure). It would have to read saved blocks too. `transfer find` exits with 3 for it, and names "pending" among the causes.
The search also misses a payment without a reservation from before its start (`findsAPaidUetrBeforeTheCreationTime`). Covering that needs an index of references, or a scan of the whole log for each message.

**Tests.** `UnknownFinalHeightTest.requiresTheCommittedBlocksThatAreNotKnownToBeFinal` and `PaymentFileTest.findsAPaidUetrThatBecomesFinalWithTheReservation`.

**Since then.** Version 0.4.0 removed the UETR search and the reservations, and with them the open cases: [the ledger pays a reference once](payment-id-rules.md).

## Commands did not wait for a chain's first checkpoint

**Found by** a test in which `gateway limit` exited with 3 just after a chain's start, although it is documented to wait for a checkpoint.

**Cause.** Before the first final block, `awaitCheckpoint` waited for height 0, which is also what a replica without a checkpoint reports.
**Fix.** It waits for at least height 1. That covers every command that waits for a checkpoint.

**Cost.** On a chain that certifies no checkpoint, such a command can take up to 10 s longer to exit with 3.
**Test.** `FirstCheckpointTest`, with mock replicas.

## Reads before an epoch's first checkpoint

**Found by** independent tests of the public interface and of the known issues. With one of four replicas down after an epoch change, lists and statements failed, and `gateway limit` denied a gateway of the genesis.

**Cause.** Only the read of one account accepted a closed epoch's checkpoint from a quorum. The listing called it invalid, and `getProvenLimits` returned null.
**Fix.** Both use `ClosedCheckpointCheck`, and such a listing is stale. A gateway that the old checkpoint lacks gives `UnavailableException`, since it may have been registered later.
A proof that a number is unused still needs the newest epoch, because its reader has no quorum to ask.

**Cost.** One more call to each replica, only in that state.
**Tests.** `ClosedEpochReadTest` and `AccountListingTest`.

## Three formats dropped the stale mark

**Found by** an independent test of the payment commands: without a quorum, CSV and camt.053 statements and the text of `gateway list` looked current.

**Cause.** Only the fields that JSON and text share had the mark.
**Fix.** A statement's basis starts with it, which reaches `AddtlInf`. A CSV file is read without its standard error, so it has a column too. The cost is that further column.

**Test.** `FaultyReplicaReadTest.marksAStaleReadInEveryFormat`.

## A stale read said that an account does not exist

**Found by** a code review. `account get` exited with 1 and "does not exist" although the replica had marked its answer as stale, and the account could be newer than that state.
`gateway revoke`, `gateway limit`, the currency check of a payment file and the currencies of `transfer reversals` took such an absence as a fact too.

**Cause.** An absence was an error or null, and neither carries the stale mark.
**Fix.** `account get` exits with 3. `getProvenAccount`, `getProvenLimits` and `findGateway` return null only if a response is not stale, and otherwise throw `UnavailableException`.
`transfer get`, `transfer find` and `transfer prove-unused` already exit with 3 when they find nothing.

**Cost.** While no checkpoint covers the final blocks, `transfer reversals` is unavailable if a changed payment has an account that is neither in the genesis nor in the last checkpoint.
**Test.** `FaultyReplicaReadTest.reportsAnAbsenceOnlyFromAReadThatIsNotStale`.

## An admin command succeeded for a gateway that the replay had revoked

**Found by** a code review. In a test, `gateway limit` ran through a recovery whose replay revoked the gateway, while a proxy made the bank's own replica answer as it does during its replay. The command printed `APPLIED` and exited with 0. `gateway add` has the same check.
Seven separate processes did not show it: the four seats that remain make nothing final while one of them lags. A larger committee, which can, was not tried.

**Cause.** The check after the replay used `findGateway`, which returns the first replica's claim also if that is stale, and drops the mark.
**Fix.** `QueryClient.isGatewayRevoked` uses only a response that is of the newest epoch and not stale. The command asks until its `--timeout`, and then exits with 3.

**Wrong guess.** The first test had no revocation: a replay skips a displaced limit whose sequence number the winner has used.

**Cost.** The command waits for a current replica after a recovery.
**Test.** `CommandsAcrossForkTest.reportsARevocationByTheReplayThatTheOwnReplicaHasNotExecuted`.
