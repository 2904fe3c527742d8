# A damaged record of the active release stopped every start

**Found by** an independent test of the operator's tools.

**How it showed.** With zeros in `signer/upgrade/active.json`, a scrub passed, and `node start` exited with 1, also after `node rejoin`. Every node has that file.

**Cause.** Reading the file threw, and nothing replaced it.

**Fix.** A damaged upgrade file counts as missing, so a running node writes it again within a second. At a start, the file is what keeps a wrong release from the data. So the node then starts only if more than a third of the seats run its protocol version, and otherwise exits with 2 and names the file.

**Test.** `replacesADamagedRecordOfTheActiveRelease` in the `StagedUpgradeTest` of `cli`.
