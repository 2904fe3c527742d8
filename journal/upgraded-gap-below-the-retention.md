# An upgraded journal ignored a gap below its retention, and paid twice

**Found by** an independent test of the journal's gap and upgrade fixes.

**How it showed.** A journal of 0.2.0 had first sequence 2000 and retained 1000 orders. After the upgrade, a client without a journal paid an order as number 0. The journal paid it again.

**Cause.** The comparison after an upgrade stored only the unused numbers within the retention's count.

**Fix.** Its last window stores the unused numbers from 0.

**Cost.** Such a journal now [needs a quorum](sequence-gap-needs-a-quorum.md), like any with a gap.

**Not covered.** A number below the retention's count that was used before the comparison is not imported. If a claim replaces the comparison's survey, no gap below that count is stored.

**Tests.** In `SequenceGapTest`: `importsAPaymentInAnUpgradedGapBelowTheRetention`. `importsAPaymentFromBeforeTheUpgradeBelowTheRetention` and `importsAPaymentInTheGapAfterAnUpgradeWithoutAQuorum` are expected to fail: both uncovered cases pay twice.
