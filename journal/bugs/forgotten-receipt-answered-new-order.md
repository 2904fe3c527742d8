# A forgotten receipt answered a new order

**Found by** a review of every use of an id, after [a false reversal](reversal-with-another-use-of-the-id.md). It was shown with mock replicas.

**Symptom.** A bank used a key again after the retention. One faulty replica answered the order with the first payment's receipt, and the library reported the order as paid. A displaced receipt could get such a successor too.

**Cause.** The submit stream accepted any valid receipt with the id, and a receipt stays valid after the ledger has forgotten it.

**Fix.** `OldReceiptCheck` holds a receipt whose block is more than five minutes older than the order, which is the shortest retention that the commands sign. It does the same for a successor that can be of another use of the id. The receipt counts once more replicas than may be faulty find it among the retained ids. Otherwise the order is sent again, and a replica that repeats such a receipt is left.

**A wrong guess.** Comparing the receipt with the horizon needs no call. But the client gets its horizon from the same replica, which can withhold it. Refusing old receipts outright would fail the repeats that state a later creation time.

**Test.** `ReusedKeyTest`.

**Cost.** A repeat whose creation time is over five minutes after its payment waits for one more round trip, with one call to each replica for all receipts that wait together. Other orders need no call. A genesis that is written by other means can have a shorter retention, which this does not cover.
