# A reverted payment had the wrong currency, or none

**Found by** an independent test of the auditor's tools.

**How it showed.** A funding account was opened in USD on the displaced branch, and its id in EUR on the winner. Every honest bundle was then invalid, because the net changes did not sum to zero.
In another run the console exported `900 XXX` for an account that was opened after the last checkpoint.

**Cause.** A displaced approval counted only if the surviving state lacked the account. The console took "not in the checkpoint" for "not open".

**Fix.** On a branch, the last applied opening or approval gives the currency, since an open account admits only approvals of its own. A bank's list takes the genesis currency of either account first,
and the console reads the committed state.

**Limit.** A bank's list sees only its own approvals. If it did not approve its own funding account, opened that id in another currency on the winner, and paid an account that the genesis lacks, its list has the winner's currency. The bundle is right.

**Test.** `NetChangeTest`. `DisplacedCurrencyTest` is the expected failure for the limit.
