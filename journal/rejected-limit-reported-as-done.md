# A rejected gateway limit was described as already done

**Found by** a developer's test with one of four replicas down. A second `gateway limit` printed `REJECTED_ALREADY_EXISTS` and the hint "rejected as already done", although the first change's limits were in force.

**Cause.** The command takes the version and the omitted values from the last checkpoint, and the ledger rejects a version that is not higher, whatever the values. The hint was written for operations whose repetition is a duplicate.

**Fix.** The command says that it did not set the limits, and why. Its hint asks for a repetition until the change is applied and final.

**Rejected options.** Signing a higher version would undo the earlier change's values for every omitted option. Only a checkpoint proves those values; finding their receipt needs a scan of all later admin entries.
Taking the version from such a saved receipt is unsafe too, even if the command states every option. Two saved changes on a losing branch would have a higher version than a later change on the winner, and the replay would replace that one's limits.
A run of the ledger confirmed this for an attested change on the winner. With the checkpoint's version, an earlier command never outranks a later one. A safe fix needs a new operation that names the limits that it replaces.
Without checkpoints, a gateway's limits therefore still change at most once. `gateway revoke` needs none.

**Cost.** None.

**Test.** `MemberControlsTest.reportsThatASecondLimitBeforeACheckpointChangesNothing`. `changesALimitTwiceWithoutACheckpoint` is the expected failure for what remains.
