# A reverted payment had the wrong currency, or none

**Found by** an independent test of the auditor's tools.

**How it showed.** A funding account was opened in USD on the displaced branch, and its id in EUR on the winner. Every honest bundle was then invalid, because the net changes did not sum to zero.
In another run the console exported `900 XXX` for an account that was opened after the last checkpoint.

**Cause.** A displaced approval counted only if the surviving state lacked the account. The console took "not in the checkpoint" for "not open".

**Fix.** On a branch, the last applied opening or approval gives the currency, since an open account admits only approvals of its own. A bank's list takes the genesis currency of either account first,
and the console reads the committed state.

A bank's list still saw only its own reverted approvals, so it had the winner's currency if only other banks had approved the account. It now asks the feed for every displaced opening and approval of the bank's accounts (`include_openings`), also kept and replayed ones.
They are proven, but a replica can omit one, so `transfer reversals` takes the last that any replica of its majority proves. Other feeds are unchanged.

**Tests.** `NetChangeTest`, `DisplacedCurrencyTest`, `ReversalCurrencyTest` and `ChangedPaymentsTest`.
