# The staged process started with an outdated configuration

**Found by** an independent test of the operator's tools.

**How it showed.** While a release was staged, two of four banks retired a replica key and deleted its file. At the handover their nodes exited with 2, after the old release had closed, and writes stopped.

**Cause.** The staged process read `node.toml` when it was launched, and opened the files that it names days later.

**Fix.** The staged process compares the modification times of those files every second and at the handover, and reads them again after a change. If they are invalid it exits, so the node reports no staged release and `proposal submit` refuses. The check is in the child, because the parent of the next upgrade is release 0.4.0.

The parent used to launch a failed child again every 10 s, which would have locked a token with an outdated PIN. After exit code 2 at its start, it now waits until one of the files changes, or `node stage` runs. The first version also waited after a later exit, and so never recovered when a moved key file was moved back.

**Test.** `stagesBesideAJmxPortAndSwitchesWithTheConfigurationOfThatMoment` in the `StagedUpgradeTest` of `cli`.
