# Two credits shared one `AcctSvcrRef`

**Found by** an independent test of the payment commands.

**How it showed.** A payer used one key and the same values again after the retention. Both credits had one reference, so a payee that books each entry once dropped the second.

**Cause.** The reference hashed only the bank, the id and the operation.

**Fix.** For a block of version 5, it also hashes the block's horizon height unless that is 0. Two uses of an id always differ in it. Blocks of version 4 keep their references, because banks have booked them. The block's own height was rejected: a saved `NOW_APPLIED` entry that a second recovery replays gets another height, but usually keeps its horizon.

**The same mistake elsewhere.**
- The changed payments merged two reverted orders with one id and equal values into one row. The later one now has its own row and reference. That needs the earlier proofs, since one order that two recoveries displace must keep one reference.
- A statement hashed a transfer without its deadline, and the camt.054 with it. So a `NOW_APPLIED` transfer with a deadline had two references. The notification now has the statement's.
- Event ids have the block's hash, and were right.

**Test.** `ChangedPaymentsTest`: `givesASecondUseOfAnIdAnotherStatementReferenceAndKeepsThoseOfVersionFour`, `reversesEachOfTwoOrdersWithOneIdUnderItsOwnReference` and `givesANowAppliedTransferWithADeadlineTheReferenceOfItsStatementLine`.

**Cost.** 8 more bytes of temporary space for each line. Two uses that are both in blocks of version 4 still share a reference. The command of 0.4.0 gives blocks of version 5 the old references, so statements need the new command from the switch on. Keeping the old reference for each first use would avoid that, but only a scan of the whole log can tell a first use from a second.

**Still open.** After a real upgrade, the commands of 0.4.0 and 0.5.0 exported three credits under four references. The old command hashes only the entry's content, so no reference can both equal it for a first use and differ for a second. A bank avoids it if no height is exported by both commands. `givesAFirstUseOfAnIdInVersionFiveTheReferenceThatTheOldCommandExports` is an expected failure.
