# A UETR was paid again after block time fell

**Found by** an independent test of the fix for overlapping block times.

**How it showed.** A gateway paid a message while the replicas' clocks were 100 s ahead. After their correction and a new epoch, a second gateway paid the same message.

**Cause.** `UetrSearch` read the log from one block that crosses the message's time, which was in the new epoch.

**Fix.** Like `transfer find`, it reads each epoch's blocks from that time on.

**Test.** `PaymentFileTest.rejectsAUetrThatWasPaidBeforeBlockTimeFell`.
