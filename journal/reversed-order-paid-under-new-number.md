# An order that was paid under a new number was listed as reversed

**Found by** an independent test of what a bank is told after a fork.

**How it showed.** Two hosts of one gateway used number 0 on different sides of a fork. After the recovery the library paid the displaced order again under number 1.
The changed payments listed it as `REVERSED`, for which the runbook said to credit the customer or to pay again. That paid it twice.

**Cause.** Any other result under the number of an applied transfer made it `REVERSED`. That meant "never executes" only while an order kept its number.
A rejection that was only saved, and one as a duplicate of an applied payment, were `REVERSED` too.

**Fix.** `REVERSED` needs a final rejection of the same content, other than `REJECTED_DUPLICATE_REPAYMENT`. Everything else is `NOT_EXECUTED`, whose action forbids a refund and a second payment.
That includes a cancel, which can be of another journal's order. The amounts and references of the bookings are unchanged.
The command, the camt.054 header, the console, the runbook and the Javadoc say that a reversal describes a number, and that only the order's own final result permits a second payment.

**Rejected.** A new kind: a program that knows the five kinds would not reverse that booking. A mark for an order that is paid again: the library can pay it after the list is made.

**Cost.** A bank must ask its gateway about a cancelled transfer before it refunds it. A row can change from `NOT_EXECUTED` to `REVERSED` when its rejection becomes final.

**Tests.** `ChangedPaymentsTest`, and the lists in `IncidentTest`, `NetChangeTest` and `DisplacedAbortTest`.
