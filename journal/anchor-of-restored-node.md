# A restored node exported an old trust anchor

**Found by** an independent test of the known limits. After a restore from a backup of epoch 0, `trust export --config` wrote epoch 0, although the node had signed in epoch 1.

**Cause.** The command read only the data directory. The node itself also reads `epochs.trust` in its signer directory.

**Fix.** The command reads that file as the node does.

**Cost.** Its user must be able to read the signer directory.

**Test.** `BackupCommandTest.exportsTheNewestEpochOfANodeThatWasRestoredFromAnOlderOne`.
