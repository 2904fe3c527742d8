# An order without a number ignored its cancel in a suspension

**Found by** an independent test of aborts and claims, before their release.

**How it showed.** A suspended bank had 33,000 open orders. A cancelled one and a late one beyond the 32,768th stayed unknown.

**Cause.** A cancel needs a sequence number, and waited for one behind the refused orders. Only orders with a number had their deadlines checked.

**Fix.** Cancels get numbers before the waiting orders, within 49,152 of the lowest number without a receipt, which leaves room for their aborts. The registry checks the deadlines of the orders that wait for the window.

**Remaining limit.** The ledger's gap bound limits how many later orders can be cancelled while the oldest stays open.

**Test.** `JournalClaimTest.cancelsOrdersBeyondTheAssignmentWindowDuringASuspension`.
