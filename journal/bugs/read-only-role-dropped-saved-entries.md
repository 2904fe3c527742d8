# A replay gave no result to the entries of a read-only gateway

**Found by** the simulator, at seed 9144367, and by a review of its invariants. If the winner of a fork had made a gateway `READ_ONLY`, the replay skipped that gateway's saved transfers, cancels and rejections. Their ids became free, although a sender may have paid again after a saved cancel.

**Cause.** The replay checked the role first, as an ordinary block does. So the role was stronger than a revocation. One invariant had been relaxed to allow that, while another still forbade it.

**Fix.** A replay of version 5 checks the role after the revocation: cancels and rejections keep their outcome, an applied transfer is `REJECTED_NOT_AUTHORIZED`, and an import is skipped. The exemption in `ReplayAudit` is gone.

**Tests.** `ControlsAcrossForkTest.givesAResultToEachSavedEntryOfAGatewayThatTheWinnerMadeReadOnly`, and `PaymentReplayTest.appliesTheReadOnlyRoleLikeAnyLimit` for both versions.

**Cost.** A new rule version. As after a revocation, the displaced cancels of a stolen key use up their ids.
