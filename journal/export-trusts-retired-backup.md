# An export trusted a backup that retired keys had forged

An independent test of the storage fixes found this before their release.

With the current trust anchor, `backup export-accounts` refused a receipt that a retired committee had signed, but applied the same payment if it came in the backup.

The check of the backup's last block assumed that an honest replica had committed it, and verified no certificate. Now that block must be an epoch's winner, or have a valid certificate of
its epoch. If the epoch is closed, more of the signers must still have seats than may be faulty, as for a receipt.

Cost: offline, an honest backup from before the rotation of most keys looks the same, so it needs `--confirmed-backup`. `ExportAccountsTest.trustsAClosedEpochsReceiptOnlyWhileItsSignersHaveSeats`
has such a backup, and passes that option with unchanged assertions.

Test: `ExportAccountsTest.trustsAClosedEpochsBackupOnlyWhileItsSignersHaveSeats`.
