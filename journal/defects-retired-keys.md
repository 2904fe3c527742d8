# The keys of a closed epoch were still trusted

**Root cause.** Retired keys can certify anything for their epoch. Each tool decided for itself which committee is the newest, and some read only the genesis or the data that they were checking.

**What prevents it.** The tools read the stored epoch records too. A closed epoch's backup, snapshot or receipt counts only if more of its signers still have seats than may be faulty, and a replica recomputes a checkpoint that it cannot refute. [Replicas](closed-epochs.md) and [documents](closed-epoch-documents.md) have the rules.

## An invented checkpoint stopped all stale reads

**Found by** a review, confirmed by an independent test. One seat with a closed epoch's keys named an invented checkpoint, and no honest replica answered a stale read.

**Cause.** A replica could refute the certificate only while it held the state of that block.
**Fix.** A committed header that is no checkpoint refutes it. So does a quorum of current seats that name lower checkpoints, once the replica has the block.
If neither applies, `CheckpointValidator` executes the blocks from the last certified state up to that one on a copy of the ledger. A wrong root is then refuted, and a true one is adopted.

**Options and wrong guesses.** The header alone leaves the checkpoint blocks that were never certified. The quorum alone fails when more than `f` seats withhold it.
Remembering only the roots would not do: the attestations show the true root to everyone, and a certificate for it can be answered only with that state.
The decision's attested height refutes only the blocks above it, and faulty seats can let finality advance while they withhold the checkpoints.

**Cost.** The quorum could also refute a real checkpoint, which was [fixed later](#a-quorum-refuted-a-real-checkpoint).
Stale reads are refused for 2Δ and the time to execute those blocks. The copy of the ledger stays in memory until the current epoch has a checkpoint.
**Tests.** `InventedCheckpointTest`, `StaleCheckpointTest`.

## A quorum refuted a real checkpoint

**Found by** a review of the documented limits, and reproduced in the simulator.
One of seven honest replicas got the confirmations of an epoch's last checkpoint, at height 26. In the next epoch's freeze it named that certificate, and another replica kept serving stale reads from height 14.

**Cause.** A replica that no longer held the state took [a quorum of lower checkpoints](#an-invented-checkpoint-stopped-all-stale-reads) as proof that the certificate was invented. That quorum can have missed it.
**Fix.** A replica that has committed the block above its own checkpoint computes the state again, whatever the quorum names. It then adopts or refutes the certificate.

**Cost.** An invented certificate for an uncertified checkpoint block now also stops stale reads while a quorum answers, for 2Δ and the time to execute those blocks.
**Test.** `StaleCheckpointTest.servesTheLastCheckpointAlthoughAQuorumMissedIt`. Its first form passed without the fix, because replicas keep the state of their last attested block.

## `export-accounts` dropped final transfers and applied an invented one

**Found by** independent tests of the operator's tools, and of faults from public bug reports.

| How it showed | Cause | Fix |
|---|---|---|
| Receipts behind a symbolic link were ignored. | The walk followed no link, and filtered by name. | It follows links, reads every file, lists what it skips, and refuses a dangling link or a path without receipts. |
| Retired keys invented a payment, despite a current anchor. | The command used the backup's epochs. | It starts from the anchor's. |
| Every receipt from before a key change was refused. | Only a path to the winner counted, and no replica was left to supply one. | See below. |
| A payment from a later funding account was refused. | Approvals were ignored. | A quorum of approvals opens the account or sets the limit. Without their receipts, the transfer itself proves the account and its currency. |

The second and third conflict: a real and an invented receipt of a closed epoch look alike. Accepting all up to the winner's height would keep the forgery. The signers tell them apart.
If more of them still have seats than may be faulty, one is honest and signed before the epoch closed, and the record then shows whether the block can have been displaced.
Once too many keys have retired, nothing offline proves the block. `--confirmed-receipts` then applies it on the word of the bank that pays.

A receipt is now also compared with the backup's blocks and used numbers, because a later independent test showed that a transfer on both sides of a fork counted twice.

**Cost.** An empty `--receipts` directory is an error.
**Test.** `ExportAccountsTest`.

## An export trusted a backup that retired keys had forged

**Found by** an independent test of the storage fixes, before their release.

With the current trust anchor, `backup export-accounts` refused a receipt that a retired committee had signed, but applied the same payment if it came in the backup.

The check of the backup's last block assumed that an honest replica had committed it, and verified no certificate. Now that block must be an epoch's winner, or have a valid certificate of
its epoch. If the epoch is closed, more of the signers must still have seats than may be faulty, as for a receipt.

**Cost.** Offline, an honest backup from before the rotation of most keys looks the same, so it needs `--confirmed-backup`. `ExportAccountsTest.trustsAClosedEpochsReceiptOnlyWhileItsSignersHaveSeats`
has such a backup, and passes that option with unchanged assertions.
**Test.** `ExportAccountsTest.trustsAClosedEpochsBackupOnlyWhileItsSignersHaveSeats`.

## Retired keys could set the balances of an export

**Found by** an independent test of the operator's tools. After every replica key was replaced, the old keys certified another state for a real block. With that snapshot in a real backup,
`export-accounts` exited with 0 and gave an account 8,000,000 more. Only `log verify` noticed.

**Cause.** The tools checked who certified the backup's tip, and then executed from any snapshot that its own epoch had certified.
**Fix.** A snapshot without an honest signer in the newest committee must lead to a later checkpoint that has one, or else follow from the genesis. `backup restore` checks the same.

**Cost.** Such a backup is executed before it is restored. Without a later checkpoint, it needs the whole log.
**Test.** `ExportAccountsTest.refusesAStateThatRetiredKeysCertifiedForARealBlock`.

## An intact backup was called corrupt after a key change

**Found by** an independent test of the operator's tools. The backup of a backfilling node no longer restored after three of four keys had changed: "the block at height 1 is missing or corrupt".

**Cause.** [A snapshot of retired keys](#retired-keys-could-set-the-balances-of-an-export) is checked by executing the log from the genesis, which this backup lacked.
**Fix.** The refusal is needed, and stays. Its message names the cause and the remedy.

**Test.** `ExportAccountsTest.namesTheRetiredKeysOfABackupThatLacksTheBlocksToCheckThem`.

## An incident export started from a forged snapshot

**Found by** a code review. `incident export` exited with 0 on a backup whose snapshot retired keys had forged.

**Cause.** It lacked [the check](#retired-keys-could-set-the-balances-of-an-export) of `backup restore` and `export-accounts`.
**Fix.** It loads the snapshot with the same check.

**Cost.** The blocks after such a snapshot are executed twice. Until a checkpoint has an honest signer in the newest committee, the export needs the whole log.
**Test.** `ExportAccountsTest.refusesAStateThatRetiredKeysCertifiedForARealBlock`.

## A restored node exported an old trust anchor

**Found by** an independent test of the known limits. After a restore from a backup of epoch 0, `trust export --config` wrote epoch 0, although the node had signed in epoch 1.

**Cause.** The command read only the data directory. The node itself also reads `epochs.trust` in its signer directory.
**Fix.** The command reads that file as the node does.

**Cost.** Its user must be able to read the signer directory.
**Test.** `BackupCommandTest.exportsTheNewestEpochOfANodeThatWasRestoredFromAnOlderOne`.

## A restore took retired keys for current ones

**Found by** a code review. With the genesis as `genesis_file`, `backup restore` accepted a backup of epoch 0 whose snapshot the retired keys of that epoch had forged.

**Cause.** The newest committee came from `genesis_file` and the backup alone, although the signer directory had later epoch records.
**Fix.** The command also reads `epochs.trust`, as the node and `trust export` do.

**Cost.** A backup that only retired keys certify is executed from the genesis, so it needs the whole log.
**Test.** `ExportAccountsTest.checksARestoredSnapshotAgainstTheEpochsOfTheSignerDirectory`.

## The log commands took retired keys for current ones

**Found by** a code review. On restored data of epoch 0, `log verify --config` and `log export --config` called blocks `FINAL` that only retired keys had certified. `incident export --config` opened the log in the same way.

**Cause.** As in [a restore](#a-restore-took-retired-keys-for-current-ones), the newest committee came from `genesis_file` and the data alone.
**Fix.** With `--config`, they also read `epochs.trust`. `log compare` judges no certificate.

**Cost.** If the signer directory exists, the command must be able to read that file.
**Test.** `ExportAccountsTest.checksALogAgainstTheEpochsOfTheSignerDirectory`.

## Commands ignored the epoch records in the other file

**Found by** a code review. After another chain's `FILE.epochs` was deleted, a command started from epoch 0, although the user's own file had epoch 1.

**Cause.** A command read only the files that it tried to write. It also skipped `FILE.epochs` in a read-only directory.
**Fix.** It reads both files, and then chooses the one to write.

**Cost.** The stored records are verified once more. A damaged file stops the command even if it would write the other.
**Test.** `EpochRecordFilesTest.readsTheUsersEpochsAfterTheSharedFileBecomesWritable`.
