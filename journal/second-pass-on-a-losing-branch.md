# A feed repeated events without mayRepeat after an omission in a fork

**Found by** the simulator, with seed 9120241: 4 faulty seats of 7. It was not run on real processes.

**How it showed.** A faulty replica omitted an event of the later winner, so the feed went back. Its second pass was on the other branch, and ended the `mayRepeat` interval at the old height. After the recovery the winner's events came again, unmarked.

**Cause.** Reaching the old height was taken for having passed the old blocks.

**Fix.** The cursor keeps the greatest height from which it went back for an omission. Every later batch with an event up to that height has `mayRepeat`.

**Wrong guess.** The seed passed on newer code, which had a fix for repeated reversals. It had only taken another path.

**Cost.** One field in the cursor. A recovery that rewinds below that height marks new events too.

**Test.** `FeedTrackerTest.marksTheEventsThatRepeatAfterItsSecondPassWasOnAnotherBranch`.
