# A rejected gateway limit was described as already done

**Found by** a developer's test with one of four replicas down. A second `gateway limit` printed `REJECTED_ALREADY_EXISTS` and the hint "rejected as already done", although the first change's limits were in force.

**Cause.** The command takes the version and the omitted values from the last checkpoint, and the ledger rejects a version that is not higher, whatever the values. The hint was written for operations whose repetition is a duplicate.

**Fix.** The command says that it did not set the limits, and why. Its hint asks for a repetition until the change is applied and final.

**Rejected options.** Signing a higher version would undo the earlier change's values for every omitted option. Only a checkpoint proves those values; finding their receipt needs a scan of all later admin entries.
Without checkpoints, a gateway's limits therefore still change at most once. `gateway revoke` needs none.

**Cost.** None.

**Test.** `MemberControlsTest.reportsThatASecondLimitBeforeACheckpointChangesNothing`. `changesALimitTwiceWithoutACheckpoint` is the expected failure for what remains.
