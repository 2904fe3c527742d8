# A standby with a first sequence above the log paid a cancelled key

**Found by** an independent test of the journal's upgrade. The other causes were found during the fix.

**How it showed.** A standby opened with `setFirstSequence(100)` on an unused gateway. The active host then paid a transfer without a reference and finally cancelled a key, both below number 100.
The standby repeated both: it paid the cancelled key, and the transfer a second time. A converted journal of 0.2.0 with that gap did the same.
In a later independent test, a standby whose gap and unsent orders together exceeded the retention paid an order with a reference twice.

| Cause | Fix |
|---|---|
| The other host's claim causes a reimport of known numbers, which kept only transfers with a reference. | It also keeps aborts, reservations, and the transfers and cancels of other journals. |
| The gap counted as known at once. A host that had claimed before could use it unnoticed, so even a transfer with a reference was paid twice. | The gap counts as known only after the journal has a claim that covers it. That claim fails if the gap is used. |
| A journal without a claim read only the gateway's last claim, and missed the numbers of earlier ones. | Only a journal without known numbers does that. |
| No claim fences a client without a journal or a host of 0.2.0, which could use a known gap unnoticed. A reimport also ended at the retention's count. | The journal stores its gaps, also those that the comparison after an upgrade finds. Each check imports the numbers in them that its survey counts as used, however low they are. |

**Failed attempt.** The reimport first stopped again at a cancel that `setFirstSequence` had acknowledged. The journal now keeps a record of each accepted cancel.

**Cost.** 96 bytes for each cancel without a key hash. A journal that is interrupted in its first import reads all of the gateway's claims once. A first sequence above the log is stored only with the first order.

A claim cannot replace the survey of a journal with a gap, so it [needs a quorum](sequence-gap-needs-a-quorum.md) at each start, and to send after 2 s without a receipt. After the client has filled a gap at the ledger's gap bound, its next check reads the receipts of those aborts once.

**Rejected.** Consuming every gap at once: the first order would wait for finality, and a mistyped first sequence would fill the log with aborts.

**Not covered.** A running client compares its gaps only when it sends after 2 s without a receipt, so a busy one pays a repeat again, even 35 s later. An unfenced sender must still stop before another host pays.
`UnfencedSenderTest` has an expected failure and a control.

**Tests.** In `JournalFailoverTest`, those with `BelowTheStandbysFirstSequence` or `SequenceGap` in their names. In `JournalUpgradeImportTest`, `importsTheEntriesOfEveryClaimInAGap` and `importsAnUnfencedPaymentInAGapAfterTheComparison`.
