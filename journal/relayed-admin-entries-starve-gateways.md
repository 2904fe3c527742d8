# Relayed admin entries starved other banks

**Found by** an independent test of the core. One bank sent `SubmitGovernance` calls with 256 admin entries each. Another bank's gateway got 765 of 6,000 receipts.

**Cause.** Each call became a batch at once, outside the [shares of the submit streams](gateway-shares.md). Large calls filled the replica's submission window, and small ones its 1,024 batches.

**Fix.** `AdminRelayQuota` allows each bank 16 uncommitted entries. A copy of a pending entry is dropped and does not count, so nobody can use up a bank's quota with one entry that it has signed.

**Rejected.** The queues of the submit streams answer to a stream with a token, and these calls have neither.

**Cost.** A call with more than 16 entries of one bank needs one commit for each 16. The library polls already.

**Test.** `AdminRelayQuotaTest`.
