# An epoch change stalled across one broken link

**Found by.** An independent test of the core. With two of four replicas unable to reach each other, a committee change stopped all writes.

**Cause.** Freezes and reports counted only from their own links, and nothing carried the prepare certificate to a seat that missed a vote.

**Fix.** `EpochChangeRelay`: after 7Δ each replica signs a freeze notice, and one that does not reach a seat asks the others for its notice and report, and for the certificates.

**Options and wrong guesses.** Taking `f + 1` relayed reports as proof of a sufficient freeze needs no new signature, but would protect a replica that loses its signer state against only 10 faulty seats instead of 14. Pushing reports would let a faulty seat's large report use up an honest relayer's budget. `proposal submit` keeps its check of the links, because a restart during the change needs direct answers.

**Cost.** Two messages and one signature tag in peer protocol version 3. A change that ends within 7Δ sends neither.

**Test.** `BrokenLinkEpochChangeTest`.
