# A standby with a first sequence above the log paid a cancelled key

**Found by** an independent test of the journal's upgrade. The second and third causes were found during the fix.

**How it showed.** A standby opened with `setFirstSequence(100)` on an unused gateway. The active host then paid a transfer without a reference and finally cancelled a key, both below number 100.
The standby repeated both: it paid the cancelled key, and the transfer a second time. A converted journal of 0.2.0 with that gap did the same.

| Cause | Fix |
|---|---|
| The other host's claim causes a reimport of known numbers, which kept only transfers with a reference. | It also keeps aborts, reservations, and the transfers and cancels of other journals. |
| The gap counted as known at once. A host that had claimed before could use it unnoticed, so even a transfer with a reference was paid twice. | The gap counts as known only after the journal has a claim that covers it. That claim fails if the gap is used. |
| A journal without a claim read only the gateway's last claim, and missed the numbers of earlier ones. | Only a journal without known numbers does that. |

**Failed attempt.** The reimport first stopped again at a cancel that `setFirstSequence` had acknowledged. The journal now keeps a record of each accepted cancel.

**Cost.** 96 bytes for each cancel without a key hash. A journal that is interrupted in its first import reads all of the gateway's claims once. A first sequence above the log is stored only with the first order.

**Not covered.** A use of the gap without a claim, after the gap counts as known: by a client without a journal, a host of 0.2.0, or an order that 0.2.0 left pending (`JournalFailoverTest.paysOnceAfterAnUnfencedPaymentInASequenceGap`, an expected failure). Consuming every gap at once would end that, but the first order would wait for finality, and a mistyped first sequence would fill the log with aborts.
Also not covered are entries more than the retention's count below the first sequence.

**Tests.** In `JournalFailoverTest`, the three with `BelowTheStandbysFirstSequence` in their names, and `JournalUpgradeImportTest.importsTheEntriesOfEveryClaimInAGap`.
