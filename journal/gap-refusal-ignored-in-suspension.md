# A suspended bank could not cancel an order beyond the gap bound

**Found by** an independent test of the client library.

**How it showed.** After `skipSequences(60000)`, a suspension and 6,000 new orders, the cancel of number 66,000 stayed open until the resumption. The log had no cancel of a skipped number.

**Cause.** The client acts on the first refusal of a round. In a suspension that is always the refusal of the transfers, so the cancel's `REASON_SEQUENCE_GAP` never started the gap filling. An earlier fix had made an exception for `REASON_WRONG_EPOCH` alone.

**Fix.** The first refusal of a round and the later ones in a suspension go through one method, `EntrySender.notifyHandler`.

**Cost.** At most one survey of the replicas every 2 s while such a cancel is refused.

**Test.** `OrderRelayTest.cancelsAnOrderBeyondTheGapBoundDuringASuspension`.
