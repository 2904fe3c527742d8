# A gateway's limits changed only once without a checkpoint

**Found by** an independent test of the commands, and listed as a known issue. With one of four replicas down, a second `gateway limit` was `REJECTED_ALREADY_EXISTS`.

**Cause.** The command signs the omitted values and the next version again, and took both only from a checkpoint.

**Fix.** It also reads the verified receipts of the admin's last entries, down to the first final one, and continues from the newest applied change. A replica that hides a receipt causes only the old rejection.

**Test.** `MemberControlsTest.changesALimitTwiceWithoutACheckpoint`.

**Cost.** One survey of numbers, and one lookup for each entry that is not final. The search [now covers random numbers](replayed-gateway-loses-its-limits.md).
