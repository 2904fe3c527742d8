# A client stops at its own cancel before its first order

**Found by** an independent test of the client library.

**How it showed.** A new journal with `setFirstSequence(5)` called `cancel(2)`. Its first order, 3 s later, stopped the client. Nothing was paid. This is a regression from [the rule for a constant first sequence](constant-first-sequence.md).

**Cause.** The gap is stored with the first claim, which that cancel does not need, so the journal has no record of the cancel. The first order takes number 5, after which the first sequence no longer acknowledges it.

**Status.** Open, with no fix attempted. Accepting the cancel could also accept [another sender's equal one](repeated-foreign-cancel-in-a-gap.md), and so pay a cancelled order.

**Test.** The expected failure `CancelAcknowledgementTest.continuesAfterAnOwnCancelBeforeTheFirstOrder`.
