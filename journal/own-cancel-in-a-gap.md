# A journal stopped at its own cancel in its gap

**Found by** an independent test of the journal's gap and upgrade fixes.

**How it showed.** After `submit --first-sequence 5` and `cancel 2`, the next `submit` exited with 3. A running client stopped too.

**Cause.** The journal stored nothing for `cancel(sequence)` of a skipped number. The import of gaps then took it for another sender's cancel.

**Fix.** A cancel that the client has sent into its stored gap is recorded as accepted when it is final.

**Cost.** One journal record. Other journals still stop at that cancel, as does this one if its process ends before the final receipt.

**Test.** `SequenceGapTest.continuesAfterAnOwnCancelInTheGap`.
