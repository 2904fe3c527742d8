# findNextSequence failed on a healthy cluster

**Found by** a rare failure of `LostJournalTest`: `UnavailableException`, because no replica had the receipt of a used number.

**Cause.** A replica's used numbers include those of uncommitted blocks, and the highest number counts only with a receipt. A call between a block's execution and its commit therefore failed. A gateway that restarts without a journal makes that call while its last entries commit.

**Fix.** `findNextSequence` repeats such a survey for up to 5 s. Journals and relays repeated theirs already.

**Cost.** If the block does not commit, the exception comes 5 s later.

**Test.** `NextSequenceTest.waitsForTheReceiptOfANumberInAnUncommittedBlock`.
