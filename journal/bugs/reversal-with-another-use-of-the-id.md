# A paid transfer was proven reverted

**Found by** an independent test of the audits.

**Symptom.** A payer used a key again after the retention. A fork displaced that payment, and the recovery replayed it. The payee put its receipt of the first payment into the reversal proof, and both verifiers said `REVERTED`.

**Cause.** Any final receipt with the key counted as the entry's fate, but an id is unique only within the retention.

**Fix.** `ReversalProof.isSameUse` and its TypeScript counterpart give no disposition if the current receipt can be of an earlier or a later use. A case uses the same rule for "confirmed" and "superseded". The library's `ReversalResolver` accepts such a receipt only from more replicas than may be faulty. It cannot just refuse it, because honest replicas send one after a fork that outlasts the retention.

**A wrong first rule.** The suggested rule was that neither height may be at or below the other's horizon. That misses a later use: the entry can survive far below its displaced height, and be forgotten while the horizon is still below that height. So the bound is the decision's lowest fork.

**Remaining gap.** The decision does not give the fork of a branch that no report listed. The bound is then the lowest listed fork or the winner, which can be too high.

**Also fixed.** A case compared receipts only by id, so it called two saved payments of one reference valid. It now compares a bank's applied references within the retention.

**Tests.** The `retention-` vectors with `TestVectorsTest.givesADispositionOnlyForTheSameUseOfAnId`, `ReusedIdReversalTest` and `CaseAuditTest`.

**Cost.** A real proof has no disposition if the horizon had passed the fork when its current receipt executed.
