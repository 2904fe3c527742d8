# The bank example refused every `pay` command

**Found by** an independent test of order tables across the upgrade from 0.4.0, before the release.

**How it showed.** `pay` printed the usage for the arguments in `examples/README.md`.

**Cause.** The command got the creation time as an eleventh argument, but still required ten. No test called `main`.

**Fix.** It requires eleven.

**Test.** `CoreBankingServiceTest.addsAnOrderOnceThroughThePayCommand`.

**Cost.** None.
