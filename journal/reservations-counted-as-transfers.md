# transfer reversals counted reservations as transfers

**Found by** an independent test of the payment commands. After a fork, the summary said "Reverted transfers: 6" for 2 transfers. The lists were right.

**Cause.** It printed the number of rows, which include reservations, cancels and administrative entries.

**Fix.** It counts the transfers. That has no cost.

**Test.** `ChangedPaymentsTest.countsNoReservationAsATransfer`. It covers the count, and no test reads the printed line.
