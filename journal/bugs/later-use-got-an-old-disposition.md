# A new order got the disposition of an old fork

**Found by** an independent test of the clients, on real processes.

**How it showed.** A recovery replayed a transfer. After the retention, a new order with its key was paid, and the commands printed `REVERTED` with the previous outcome `APPLIED`.

**Cause.** `GetTransfer` compared the key's present entry with every displaced entry of that key.

**Fix.** It now ignores an entry that executed after the displaced orders had expired, by the rule of the feeds, `SurvivingResults.isOfLaterOrder`.

**Test.** `RetentionTest.givesALaterUseOfAnIdNoDispositionOfTheFirst` in `simulator`.

**Cost.** None.
