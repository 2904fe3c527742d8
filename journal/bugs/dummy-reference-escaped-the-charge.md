# A holder of blocks escaped the charge for corrupt content

**Found by** a review. A content response that failed its check was not charged to its sender if it had any batch reference, because the cause could be the requester's own batch. That also held if the request had offered no batch.
The offer was also computed again when the answer arrived, so a block that was committed meanwhile could make an honest answer fail.

**Cause.** `BlockTransfers` did not keep the offer with the request.

**Fix.** It does, and decodes against it. A failure is excused only if that request, or an expired one to the same peer, had an offer.

**Test.** `LongForkTest.rejectsCorruptContentWithAReferenceThatWasNotOffered`.

**Cost.** Up to 4,096 locations for each open request during a recovery. An answer to a request with an offer still cannot be blamed, but the next requests have none.
