# The status promised a rejoin that could not happen

**Found by** an independent review of the tests.

**How it showed.** One of three seats started with an old signer state, and writes stopped. Its status said "2 peers have answered", with no action.

**Cause.** A seat without a current signer state needs a quorum of the others, which three seats cannot have. That rule is right, but the status did not name it.

**Fix.** The status names the signer state, and advises a fresh seat. A first attempt did so only after a start, and missed a committee that shrinks during a rejoin. It also advised a replica that had no answer yet, although a later epoch can have more seats.

**Cost.** None.

**Test.** `RestartTest.advisesAFreshSeatIfTheOtherSeatsAreNoQuorumAfterALostSignerState`.
