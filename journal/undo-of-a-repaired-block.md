# The undo of a repaired block

**Found by** an independent test of the ledger. After a fork, one honest replica attested another state root than the rest, and no checkpoint was certified until it restarted.

**Cause.** The undo log found an entry's actions by its position in the block, which counts skipped entries. The replica had executed a block whole. A bit then flipped on its disk,
and the repair stored the block content-only, where the positions are lower. So the undo restored a gateway's old period before it subtracted the new period's transfers.

**Fix.** The position counts only results, which both forms share. Requesting the whole block for an undo was the other option, but a recovery would then wait for signatures, and the preview undoes
whichever form is stored. Only a replay adds actions for a skipped entry, and a replay block has one form. An undo costs one more pass over the outcome bytes.

**Tests.** `GatewayLimitTest.undoesABlockInTheFormThatItWasNotExecutedIn`, and `LedgerPropertyTest.undoesEitherFormOfABlockToOneState` with random blocks in both directions.
