# Statements after a future block time

**Found by** a reading of the time rules, and confirmed by an independent test. Three of four clocks were 400 days ahead for seconds, and a new epoch corrected the time. Every later statement with `--from` and `--to` was empty, with exit code 0.

**Cause.** The search took the first epoch whose last block was late enough, so each time in those 400 days gave the first future block. The client accepted it, because its parent was earlier.

**Fix.** The search finds each block at which the log passes the time, and takes the one that is nearest to its parent. The block that does not exist yet is a candidate too.
Clamping a closed epoch's times to the start of the next was the first idea. It would empty every earlier statement after a backdated start, which a chain of 0.2.0 can have.

A faulty replica could still prove the other block. So the client checks each epoch boundary, and if time fell across the requested one, `f + 1` replicas must name one block.

**Cost.** One more request for each epoch after the block.

**Tests.** `BlockTimesTest.ignoresAFutureTimeThatTheNextEpochCorrected`, which replaces a test that expected the wrong block, and `TimeSearchTest`.
