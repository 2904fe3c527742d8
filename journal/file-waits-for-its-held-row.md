# A payment file waited for its own held row

**Found by** an independent test of the upgrade from 0.2.0, on real processes. Under 0.2.0, two transactions with one UETR got `PDNG` and `RJCT AM05`. After the upgrade the same file waited for the timeout and reported `ACSC` and `PDNG`, so a final status returned to pending. The next run was right. This was a regression of 7fc01f14.

**Cause.** `PaymentRun.confirmDuplicates` waited for the first row's transfer, which the run released only afterwards.

**Fix.** [Duplicates are confirmed](duplicate-uetr-without-reservation.md) after the file's reservations and transfers are sent. The first row's final reservation then decides, without a wait.

**Cost.** None.

**Test.** `PaymentFileTest.rejectsADuplicateUetrAgainIfThePreviousReleaseLeftItsFirstRowPending`. As an expected failure it had `--timeout 5`, to shorten the wait. It now has the class's usual timeout, because it needs a final receipt, and also checks the exit code and the first row.
