# An epoch change stalled across one broken link

**Found by.** An independent test of the core. With two of four replicas unable to reach each other, a committee change stopped all writes.

**Cause.** Freezes and reports counted only from their own links, and nothing carried the prepare certificate to a seat that missed a vote.

**Fix.** `EpochChangeRelay`: after 7Δ each replica signs a freeze notice, and one that does not reach a seat asks the others for its notice and report, and for the certificates.

**Options and wrong guesses.** Taking `f + 1` relayed reports as proof of a sufficient freeze needs no new signature, but would protect a replica that loses its signer state against only 10 faulty seats instead of 14. Pushing reports would let a faulty seat's large report use up an honest relayer's budget. `proposal submit` keeps its check of the links, because a restart during the change needs direct answers.

**After a restart.** A started replica in a frozen epoch signed only after direct answers of a sufficient set, so a restart behind the link still stopped the change.
A quorum of answers and proven seats now suffices after 7Δ, as in any other start. Its report still waits for a sufficient set of freezes.
A first attempt counted the relayed notices as answers. It deadlocked when both ends of the link restarted, because neither could sign its notice.
A replica that reaches less than a quorum still waits: notices can be replayed, so they do not show that its signer state is current.

**Cost.** Two messages and one signature tag in peer protocol version 3. A change that ends within 7Δ sends neither. In a frozen epoch, an old signer state is compared with the votes that a quorum holds, and no longer always with those of a sufficient set.

**Test.** `BrokenLinkEpochChangeTest`.
