# An order relay reported lost orders after a restore that lost none

**Found by** an independent test of the order relay. While one host was paused, another paid ten orders and deleted their rows. A restore reverted the deletions, and the first host threw "has lost orders up to sequence number 19".

**Cause.** A relay records nonce 0 for a row that was deleted before it saw it. The restored row has another nonce, as a replacement would.

**Fix.** The relays still stop. The message says "has lost commits, and may have lost orders", unless `next_sequence` proves the loss. The messages for another gateway and for a read-only database also report only a possible loss.

**Rejected.** Accepting any row after nonce 0, which would hide a replaced order.

**Cost.** The operator still calls `skipSequences` after such a restore. `lost_sequence` does not record its reason, so a certain loss is also reported as possible once new orders have reused its numbers.

**Test.** `OrderRelayTest.reportsAPossibleLossIfARestoreRevertsTheDeletionOfAnOrder`.
