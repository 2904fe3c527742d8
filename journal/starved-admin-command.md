# An admin command beside a bulk command

**Found by** an independent test of the command line. Beside `account create --count 50000`, `gateway revoke` had signed again 1,679 times a minute after the other command ended, and the gateway still paid.

**Cause.** After losing its sequence number it took the next one, which the bulk command had used too, at one round trip each.

**Fix.** The first retry asks the replicas for the lowest unused number. Each later one starts at a random number, which no concurrent command is ahead of.

**Failed attempt.** A random number at the first retry. After a recovery that spends one of the admin's 65,536 intervals for nothing, and `CommandsAcrossForkTest` expects the lowest unused number.

The version with two retries passed the original case once and failed it once. Replicas report executed numbers, which beside a bulk command have no receipts yet, so the survey itself failed.
A failed survey now leads to a random number too, if the log is writable.

**Cost.** One interval for each command that loses twice or cannot survey.

**Tests.** `AdminSequenceTest` and `FaultyReplicaReadTest`.
