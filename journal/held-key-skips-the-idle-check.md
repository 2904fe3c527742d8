# A repeat of a held key skipped the idle check, and paid twice

**Found by** an independent test of the journal's gap and upgrade fixes.

**How it showed.** A host restarted with `setResumePending(false)` and paid a later order. A client without a journal paid the held key's order. The host repeated the key 31 s later, and paid it again.

**Cause.** `IdleCheck` accepts every sequence number below one that was sent, and a held key keeps its low number.

**Fix.** An idle client restarts the journal check when a held key with a number and no receipt is repeated or cancelled.

**Cost.** One survey before that entry is sent.

**Test.** `SequenceGapTest.answersAHeldKeyWithAnUnfencedPayment`.
