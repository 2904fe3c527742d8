# A staged release accepted the genesis of another chain

**Found by** an independent test of the operator's tools.

**How it showed.** After staging, an operator set `genesis_file` to a valid genesis of another chain. The node still reported its staged release, so the upgrade was submitted. The node then exited at the handover with 3, which its unit restarts.

**Cause.** [The check of the configuration](staged-process-uses-old-configuration.md) verified the genesis by itself. Only opening the directories compared the chain ids.

**Fix.** That check compares the genesis with the chain ids of both directories. An ordinary start with such a genesis now exits with 2 too.

**Test.** `hasNoStagedReleaseWhileTheGenesisIsOfAnotherChain` in the `StagedUpgradeTest` of `cli`.
