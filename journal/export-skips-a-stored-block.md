# export-accounts dropped a final receipt above the backup's height

**Found by** an independent test of the operator's tools. A backup of a node that was catching up printed height 48. With a final receipt of height 59 the export exited with 0, applied nothing, and lacked that transfer.

**Cause.** A receipt was skipped if the backup stored its block. A catch-up stores blocks before their certificate, and the exported state ends at the certified height. [An earlier fix](backup-height-and-exit-code.md) had corrected only the printed height.

**Fix.** A receipt is skipped only up to the height of the exported state. That has no cost.

**Test.** `BackupCommandTest.appliesAReceiptOfAStoredBlockAboveTheCertifiedHeight`.
