# A confirmed feed reported paid transfers as reverted

Three fixes each closed one path. [The fourth](#the-fourth-fix-confirms-the-claim) changed the mechanism, and removed the deferrals of the first two.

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

## A reversal whose segment did not advance

**Found by** reading the second fix. Only a test with mock replicas has shown it.

**How it showed.** Another bank's replica sent a reversal, and left the segment out of its cursor or kept it before that reversal. In the next call it sent the reversal again, and the feed delivered it without `mayRepeat`.

**Cause.** A segment advanced only as far as the replica claimed.

**Fix.** The verifier also advances the segment past the last reversal of each batch. An honest replica, also of 0.4.0, claims at least that position, so its cursors do not change.

**Test.** `EventFeedTest.repeatsNoReversalWhoseSegmentAReplicaDidNotAdvance`.

**Cost.** One more map update for each batch with reversals.

**Limit.** A cursor keeps 128 segments that no decision lists. A replica that can prove more displaced tips can still evict one, and repeat its reversals. [It did](feed-repeats-reversal-of-evicted-segment.md).

## The fourth fix confirms the claim

**Found by** independent tests of the earlier fixes (the first two cases), and by reading the feed (the last two). In each, a feed reported a paid transfer as `REVERTED`. The books stayed right.

- The own replica delivers a reversal, and fails before the feed has left the branch. Another one repeats it under another tip, without `current`.
- No replica has the branch, and `EventWithdrawal` takes the first valid answer to `SubmitReceipt`.
- The bank has no seat. Its feed trusted whichever replica it read, so none of the three fixes applied.
- The replica supplies a `current` receipt of an earlier or later use of the key.

**Cause.** One field carries two statements. "This event is displaced" has a proof. "Its payment has no other result" has none, yet the feed delivered both on one replica's word and tried to correct the second later.

**Fix.** No feed delivers an unproven disposition before it is confirmed. [The design](../reversal-confirmation.md) has the options and the cost.

**On real processes.** Three of seven replicas forked, and displaced 200 credits each of a bank with a seat and of an excluded bank. Half were replayed. The own replica was down, and a proxy with another replica's key removed every `current`.

| | Before | After |
|---|---|---|
| False `REVERTED`, with a seat | 100, until the own replica returned | 0 |
| False `REVERTED`, excluded | 100, never corrected | 0 |
| While only the faulty replica answered | The feeds advanced. | They waited. |
| With one honest replica too | | Both had every reversal after 2.8 s. |

In a second variant no replica served feeds, so both built the reversals from their own receipts. Before, they reported 200 paid transfers as `REVERTED`. After, they waited for the honest replica's answers and reported none.

**Tests.** `FeedDispositionTest`, and in `EventFeedTest`: `reportsNoFalseRepeatOfAReversalOnADisplacedBranch` and `reportsNoFalseReversalOfALostBranch`.
