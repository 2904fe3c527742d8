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

## The exact reference needs the whole history

A reference that equals 0.4.0's for each first use, and differs for each later one, would end both known issues. It must depend on whether the same content has executed before. Take two logs that differ only in one forgotten block, which has this transfer in one and another id in the other. Their accounts, horizons and retained indexes are equal, yet the later entry needs different references. So no rule of the ledger or of a header can give it. Only the forgotten blocks can, or an index that never forgets.

| Option | Verdict |
|---|---|
| Each camt.053 statement first scans the bank's forgotten transfers | Not built, after timing the scan that it would use. On three cores with four replicas, a statement of 456,561 lines took 15.5 s, and one of 26,481 lines 6.4 s (one run each), so 48,000 lines a second. A bank of 31 has about 69 million lines when the default retention first forgets. That is 24 minutes for every statement, by calculation, and two more hours for each day at the peak. The changed payments would need it too. |
| The command keeps a file of all earlier hashes | 16 bytes for each line for ever, on every host that exports, and the same scan on each new one. Not built. |
| Return to 0.4.0's reference for all entries | It ends the double booking during the change of commands, but a payee would drop every later use for ever. |

Both issues stay open. The first is avoided by exporting no height with both commands.

## Why even the whole history does not suffice

A second attempt looked for a fix that refuses visibly, or that scans only for the blocks of version 4.

- **Two uses in version 4.** Release 0.4.0 has exported the second use under the first one's reference. One payee has dropped it. Another has booked it, because its duplicate check is shorter than the retention, or after its closing balance did not match. The first needs a new reference and the second the old one, and both have the same log. So a scan only exchanges one wrong booking for the other.
- **Both commands.** The old command's reference is a function of the entry alone, so a second use either collides with the first or differs between the commands. The scan above would spare only the first uses.
- **Refusing the old command.** Its statement makes the same calls as any library of 0.4.0, which must keep working, so a node cannot refuse only that command. The new command cannot know what the old one has exported.

## The two issues exclude each other

A third attempt built the other rules and ran them on real processes, beside the real command of 0.4.0. Each chain had three credits: a key's first use, its second use with equal values, and a new key after the horizon had moved. The table has the entries that a payee books by `AcctSvcrRef`, first from the new command alone, and then from both. Right is 3 and 3. The old command alone gives 2.

| Blocks that hash the horizon | Chain of version 4 | Chain of version 5 |
|---|---|---|
| None | 2 and 2 | 2 and 2 |
| Those of version 5 (present) | 2 and 2 | 3 and 4 |
| All | 3 and 4 | 3 and 4 |

**Proof.** Let `f` be the old command's reference, `g` any new one, and `a` and `b` two uses with equal values. `f` hashes only the content, so `f(a) = f(b)`. If no entry is booked twice, `g` equals `f` on every entry that the old command can export. Then `g(a) = g(b)`, and one of them is dropped. So both issues end only if the old command cannot export a second use.

It has already exported those of version 4. For version 5 a node would have to refuse it. Its statement calls only the public methods of `QueryClient` and sends no name of its own, so that would also stop the libraries of 0.4.0, which must keep working.

**The choice.** The present rule stays. "None" drops every second use for ever. "All" mends the second uses of version 4, but books every entry since the horizon's first move twice if a bank exports an old period again. With the present rule, neither harm reaches a block of version 5 that only the new command exports.

**A weak test.** The expected failure for version 5 compared two references of the new code, so "All" would have passed both expected failures. It now compares with the hash of 0.4.0.
