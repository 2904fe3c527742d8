# A JMX port prevented staging

**Found by** an independent test that tried public bug reports of other systems.

**How it showed.** With a JMX port in `ZINNIA_JAVA_OPTS`, the staged process failed with "Port already in use", and `node stage` blamed file permissions.

**Cause.** The child inherits the environment, and the parent keeps the port, also after the switch.

**Fix.** The launcher removes the options of JMX and of Java agents for a child. It is the new release's launcher, so this also works under 0.4.0. A separate variable for the first process was rejected, because the default would still have failed.

**Cost.** From the switch until the next restart, JMX and agents see only the idle parent. The node's own metrics are not affected.

**Test.** `stagesBesideAJmxPortAndSwitchesWithTheConfigurationOfThatMoment` in the `StagedUpgradeTest` of `cli`.
