# One faulty replica decided the list of changed payments

**Found by** an independent test of the clients, with seven real replicas and keys that were used again after the retention.

**How it showed.** After a fork, one replica served each key's forgotten receipt as the current one. `transfer reversals` exited with 0 and called its list complete. It listed a replayed transfer as `REVERSED`, and omitted a reverted credit.

**Cause.** `ReversalTally` let any current receipt decide an entry at once. A key is unique only within the retention, so a valid receipt can be of another payment. `transfer find` uses the same tally.

**Fix.** A receipt decides at once only if `ReversalProof.isDispositionProven` holds. Any other claim needs a majority for the same receipt, as an absence did. The test's script now gets the honest lists.

**The same mistake.** `QueryClient.submitReceipt` preferred any reversal with a current receipt. It now prefers one that proves its disposition, and otherwise the claim of most replicas. [The feed](../reversal-confirmation.md) uses the same rule as the tally, with `f + 1`.

**Tests.** `ReversalTallyTest` and `PresentedReceiptTest`.

**Cost.** An entry whose result came a whole retention after the fork is listed only once a majority has been read.
