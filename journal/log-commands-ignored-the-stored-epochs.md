# The log commands took retired keys for current ones

**Found by** a code review. On restored data of epoch 0, `log verify --config` and `log export --config` called blocks `FINAL` that only retired keys had certified. `incident export --config` opened the log in the same way.

**Cause.** As in [a restore](restore-ignored-the-stored-epochs.md), the newest committee came from `genesis_file` and the data alone.

**Fix.** With `--config`, they also read `epochs.trust`. `log compare` judges no certificate.

**Cost.** If the signer directory exists, the command must be able to read that file.

**Test.** `ExportAccountsTest.checksALogAgainstTheEpochsOfTheSignerDirectory`.
