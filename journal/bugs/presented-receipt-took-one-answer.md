# `submitReceipt` took one replica's word for a reversal

**Found by** an independent test of [the feed's rule for reversals](../reversal-confirmation.md), on real processes.

**How it showed.** Three of four replicas refused the call, and the fourth omitted the current receipt. `QueryClient.submitReceipt` reported a replayed transfer as `REVERTED`.

**Cause.** It took the most frequent answer, even if that was the only one.

**Fix.** A disposition without a proof needs as many replicas as in a feed. With fewer, the result is null, as for a receipt that no replica accounts for yet. A caller that has chosen one replica gets that replica's answer.

**Test.** `PresentedReceiptTest.takesNoSingleReplicasWordForAReversal`.

**Cost.** A host that reaches too few replicas gets no reversal proof from this call, and `receipt finalize` then exits with 3 instead of 1.

## A later order as the replay

The same test found that the call gave `REPLAYED` for a lost transfer whose key was used again after the retention, with no faulty replica. Only the feed removed such a receipt from a replica's answer. Both now use `KeyReuse.omitLaterOrder`. The test is `takesNoLaterOrderForTheReplayOfAnEntryThatWasNeverPaid`.
It showed once on real processes. After the fix, three reruns [stalled in their set-up](../lost-branch-after-rejoin.md), and one by another test passed.
