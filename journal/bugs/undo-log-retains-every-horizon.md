# The undo log kept every list of horizon marks

**Found by** an independent test at the limits.

**How it showed.** With a retention of five minutes and one entry, the heap grew by 13.6 KB a second at 100 transfers a second. By calculation that ends at 1.1 GB after a day.

**Cause.** The undo log was bounded by its number of actions, 262,144, on the assumption that each is small. The action of a new mark references the previous list of up to 2,048 marks.

**Fix.** Such an action counts as 819, so the log keeps about 320 of them, or 2.6 MB. The tester suggested to discard what is below the certified checkpoint. That would still grow while finality is stopped.

**Test.** `HorizonTest.discardsTheHorizonStatesOfOldBlocks`, now without a final block. On four real nodes, the live horizon states after each minute were 181, 373, 571 and 767 before, and 178, 323, 323 and 323 after.

**Cost.** A rollback over more than 320 changes of the horizon executes forward from the checkpoint, as one beyond the undo log always did. That is a fork of over three hours with the default retention, and of 90 s with the shortest.
