# An excluded replica confirmed its own omission

**Found by** an independent test of the feed's new audit, before its release. A bank's faulty replica omitted an event, forked and was excluded. One host read a batch in the new epoch, which began the second check of that replica's blocks. Another host, which still knew only the old epoch, read the next batch. The feed ended current and complete, without the event.

**Cause.** The second host took the excluded replica for the bank's trusted one. A new feed continues the cursor's audit at once, from a position of the old epoch, and the replica omitted the same event again. The cursor said that the new epoch's record had been checked, so nothing withdrew that confirmation. By reading, version 0.4.0 has a narrower form: a cursor whose last batch was from a replica that was still in the old epoch.

**Fix.** A feed starts no audit, and takes no batch as confirmed, until it knows the epoch that its cursor has checked.

**Wrong guess.** The first runs passed, because the host learned the epoch from another replica before the audit ended. The failure needs the own replica to answer first.

**Test.** `FeedResumptionTest.takesNoConfirmationBeforeItKnowsTheEpochOfItsCursor`.
**Cost.** None once the epoch is known, which the first batch of any current replica achieves.
