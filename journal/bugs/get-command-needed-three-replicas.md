# `transfer get` needed more replicas than the HTTP gateway

**Found by** an independent test of the clients, on real processes. [An earlier fix](forgotten-receipt-answered-lookup.md) caused it.

**How it showed.** With two of four replicas down, `transfer get --created-at` of a payment that was over five minutes old exited with 3. The HTTP gateway answered.

**Cause.** The command first read the key without its creation time. That asks whether the ledger retains the receipt, which takes three stale replicas.

**Fix.** Both call `OrderLookups.findOrder`. The command then asks for the disposition of that very receipt, and does without it if no replica answers. `transfer submit` and `transfer cancel` read theirs in the same way, so that it cannot be that of a later use.

**Test.** `RetentionTest.findsAnOldPaymentByCommandAndByHttpWithTwoOfFourReplicasDown` in `cli`. On real processes, the exit code was 3 before and 0 after.

**Cost.** One more call for a key that is found. Like the HTTP gateway, the command shows no saved receipt that only stale replicas have; its exit code for one was 3 before too.
