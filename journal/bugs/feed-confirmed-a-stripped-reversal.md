# A confirmed feed reported paid transfers as reverted

**Found by** an independent test of the clients, with four real replicas and the HTTP gateway.

**How it showed.** While the bank's own replica was down, another one removed the `current` receipts from the feed's reversals. All 43 kept or replayed payments were reported as `REVERTED`. The own replica then confirmed the feed, and nothing was corrected. The books stayed right.

**Cause.** The audit compares keyed sums, and a reversal's term covered only its displaced receipt. The absence of a current receipt has no proof, just like the absence of an event.

**Fix.** The term also covers the position of a current receipt in the winner or in a replay. A difference makes the feed go back, and its own replica delivers those reversals again. A receipt in a later block does not count, because two honest replicas differ if the payment executes between their reads.

That alone left a final feed wrong: its own replica lists no kept payment, so nothing replaced the false reversal. A feed therefore takes no reversal without a current receipt from another bank's replica, except that of a saved feed's transfer, which its books need at once. The audit finds the true ones as omissions.

**Test.** `EventFeedTest.confirmsNoReversalWhoseCurrentReceiptAnotherBanksReplicaRemoved`.

**Cost.** One more SipHash for each reversal. A cursor of 0.4.0 with unconfirmed reversals has the old sum, so its feed repeats them once, with `mayRepeat`. In a saved feed the false reversal stands until the audit, in a stale batch, and a feed relay calls `reverseTransfer` only for that first one. A true reversal that was held back costs a second pass.

## A reversal that the feed had already delivered

**Found by** an independent test of that fix, with four real replicas.

**How it showed.** A saved feed had got its `KEPT` and `REPLAYED` reversals from its own replica. During a later outage, another replica sent them again without `current`. The feed delivered them as `REVERTED`, without `mayRepeat`, and its own replica then confirmed the feed.

**Cause.** The verifier dropped repeated reversals only within one call, and ignored the cursor's segments. The second pass after the audit starts at the confirmed mark, which was past those reversals, so it corrected nothing.

**Fix.** The verifier drops a reversal that the segment of its certified tip has passed. An honest replica, also of 0.4.0, never sends one. A replica can no longer remove or lower a segment, which would have allowed the repeat in the next call.

The same block can also come under the certificate of another tip, and nothing shows whether it is the same branch. If such a reversal overlaps a segment and has no `current`, a saved feed that is on no displaced branch now leaves it to the audit.

**Test.** `EventFeedTest.acceptsNoRepeatedReversalWithoutItsCurrentReceipt`.

**Cost.** One search of the cursor's segments for each batch with reversals. A true reversal under an overlapping tip waits for the audit, and costs a second pass.

**Limit.** A saved feed that is still on a displaced branch needs its reversals at once. It therefore takes a repeat under another tip, with `mayRepeat`. If its own replica had delivered the original before it failed, the audit does not deliver that again. A replica that sends reversals and does not advance their segment can also cause a repeat without `mayRepeat` in the next call, but the audit corrects those. Both follow from the code, and no test shows them.
