# A faulty replica suppressed a feed's later reversals

**Found by** an independent test of the clients, with a proxy that lies in front of a real replica.
During a fork, a saved feed read a culprit for a few seconds, which added the cursor's own block to the cursor's segments. After the recovery, the bank's honest replica took that branch's reversals for delivered. The books had 7 events and the statement 4, with no mark.

**Cause.** The library copied a replica's segments without a proof, and the audit compared only events. A confirmed position therefore held claims of an untrusted replica.

**Fix.** Three rules make sure that the feed can return to a position with true segments:

- A segment begins or advances only on a branch that a decision lists, or that the same call has proven displaced. So none exists for a branch before its recovery.
- An audit replaces the segments of the mark that it confirms with those of the trusted replica.
- The feed keeps a mark on a closed epoch's block whenever an untrusted replica continues from it. It did so only if that replica also began the new epoch. This gap was found by reading.

**Not covered.** A false segment that 0.4.0 has already confirmed cannot be told from a true one.

**Tests.** `EventFeedTest.acceptsNoSegmentOnABranchThatIsNotProvenDisplaced`, `confirmsOnlyTheSegmentsThatItsOwnReplicaHasPassed` and `keepsAMarkOnABranchThatAnotherBanksReplicaLeavesLater`.
**Cost.** A new call can pass displaced blocks again that had nothing for the bank.
