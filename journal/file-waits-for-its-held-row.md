# A payment file waits for its own held row

**Found by** an independent test of the upgrade from 0.2.0, on real processes. Under 0.2.0, two transactions with one UETR got `PDNG` and `RJCT AM05`. After the upgrade the same file waits for the timeout and reports `ACSC` and `PDNG`, so a final status returns to pending. The next run is right. This is a regression of 7fc01f14.

**Cause.** `PaymentRun.confirmDuplicates` waits for the first row's transfer, which the run releases only afterwards.

**Proposed fix**, not attempted. Decide such rows after the file's transfers. That would also serve [the duplicate without a reservation](duplicate-uetr-without-reservation.md).

**Test.** `PaymentFileTest.rejectsADuplicateUetrAgainIfThePreviousReleaseLeftItsFirstRowPending`, an expected failure. Its `--timeout 5` only shortens the wait that the bug causes.
