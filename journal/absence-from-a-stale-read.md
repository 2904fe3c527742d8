# A stale read said that an account does not exist

**Found by** a code review. `account get` exited with 1 and "does not exist" although the replica had marked its answer as stale, and the account could be newer than that state.
`gateway revoke`, `gateway limit`, the currency check of a payment file and the currencies of `transfer reversals` took such an absence as a fact too.

**Cause.** An absence was an error or null, and neither carries the stale mark.

**Fix.** `account get` exits with 3. `getProvenAccount`, `getProvenLimits` and `findGateway` return null only if a response is not stale, and otherwise throw `UnavailableException`.
`transfer get`, `transfer find` and `transfer prove-unused` already exit with 3 when they find nothing.

**Cost.** While no checkpoint covers the final blocks, `transfer reversals` is unavailable if a changed payment has an account that is neither in the genesis nor in the last checkpoint.

**Test.** `FaultyReplicaReadTest.reportsAnAbsenceOnlyFromAReadThatIsNotStale`.
