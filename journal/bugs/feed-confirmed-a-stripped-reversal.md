# A confirmed feed reported paid transfers as reverted

**Found by** an independent test of the clients, with four real replicas and the HTTP gateway.

**How it showed.** While the bank's own replica was down, another one removed the `current` receipts from the feed's reversals. All 43 kept or replayed payments were reported as `REVERTED`. The own replica then confirmed the feed, and nothing was corrected. The books stayed right.

**Cause.** The audit compares keyed sums, and a reversal's term covered only its displaced receipt. The absence of a current receipt has no proof, just like the absence of an event.

**Fix.** The term also covers the position of a current receipt in the winner or in a replay. A difference makes the feed go back, and its own replica delivers those reversals again. A receipt in a later block does not count, because two honest replicas differ if the payment executes between their reads.

That alone left a final feed wrong: its own replica lists no kept payment, so nothing replaced the false reversal. A feed therefore takes no reversal without a current receipt from another bank's replica, except that of a saved feed's transfer, which its books need at once. The audit finds the true ones as omissions.

**Test.** `EventFeedTest.confirmsNoReversalWhoseCurrentReceiptAnotherBanksReplicaRemoved`.

**Cost.** One more SipHash for each reversal. A cursor of 0.4.0 with unconfirmed reversals has the old sum, so its feed repeats them once, with `mayRepeat`. In a saved feed the false reversal stands until the audit, in a stale batch, and a feed relay calls `reverseTransfer` only for that first one. A true reversal that was held back costs a second pass.
