# What a document proves once its epoch has closed

## Problem

A verifier checked a certificate against the committee of the epoch that it named, and stopped there. The
keys of a closed epoch do not disappear, so the real fault bound was that of the smallest committee ever:
after 14 exclusions and a readmission, 14 keys of the 17-seat epoch made an invented transfer `FINAL`.

The same reading found that verdicts repeated parts that nothing authenticates. In a run with two forks:

| Change to the file | Keys needed | Verdict before |
|---|---|---|
| Replace the replay by one empty block of a closed epoch | 3 of that epoch's 4 | Valid, 248 reverted instead of 34 |
| Keep only the second fork's proofs in a reversal of the first | None | Valid, naming the wrong three banks |
| Add those proofs to the unsigned `counted_proofs` | None | Valid, six culprits |
| Remove a commit certificate and zero the summary | None | Valid, 0 reverted instead of 85 |
| Remove the checkpoint | None | Valid, "the balances have the same total" at height 0 |

## Decisions

**A third verdict instead of a rejection.** Rejecting every certificate of a closed epoch would void all
stored receipts, and the displaced receipt inside each reversal proof. They now verify as
`CERTIFIED_IN_CLOSED_EPOCH`, and a Merkle path to the epoch's recorded winner makes them final for good. A
newer checkpoint proves the same without a new field, but only until the next epoch change.

**The path is part of the block proof,** marked by a second bit in the byte that marked the descendant.
Without a path, the bytes and the JSON are unchanged. The other options:

- A field of the document alone. The client's journal and `ReceiptDocument.of` would drop it.
- A field of `Receipt` that the binary encoding omits. Encoding and decoding would then lose data, and the
  JSON reader's check that every field is encoded would need an exception.

The price is that a server must strip the path for a gateway that did not ask for it.

**A bundle has its own `end_path`,** to the winner of the last block's epoch. The block proof's path
belongs to the certificate's epoch, and an exporter holds only the newest certificate, which has no winner yet.

**A bundle without a path** is invalid if its own records close the epoch of its `COMMIT` certificate. With a
`CONFIRM`, or if only the verifier's anchor closes the epoch, it is valid with unconfirmed figures and gives
no CSV files. Version 0.1.0 wrote exactly such bundles while a new epoch had no checkpoint, so rejecting them
would have made stored files unreadable.

**No verifier can refuse a second successor of an epoch on sight.** The first test expected that, but a
supermajority of the closed epoch signs a record that is as valid as the real one. Only a record that was
seen before, or an anchor, tells them apart. `TrustState` keeps one rival record, that of the latest disputed
epoch: an anchor that closes that epoch closes the earlier ones too, and the memory stays bounded.

**A forged record can frame a bank,** by installing its own admin keys and re-keying that bank's seat.
Requiring a signed chain of admin key rotations in each record would change a format that gateways decode.
Instead a key counts as a bank's only if the bank's admin key in the trusted file approved it. After a real
rotation, a verifier with an old anchor therefore shows a real culprit as unconfirmed.

**Causes are proofs of the fork's epoch or an earlier one,** against its seats. Allowing only that epoch is
too strict: a key that was proven earlier counts toward closing the epoch without signing anything in it.

**`zinnia verify` keeps no state.** Commands that use the network remember the epochs that they have seen.
If `verify` read that file, one document and one genesis would get different verdicts on two machines, and an
auditor could not reproduce a result. It trusts only its arguments, and says which epoch it takes as the newest.

## Tests

`ForgedDocumentTest` mixes the parts of genuine documents and of documents signed by closed epochs, repairs
the unsigned list of culprits, and compares each claim of a valid result with the real history. The second
verifier must make the same claims about the same forgeries. With one check removed at a time, the test found
five of six faults. It missed an unchecked winner path, because a random mix seldom moves an optional field to
a document without one, so such a document is now among its inputs.

`-Dzinnia.forgeryCount` and `-Dzinnia.forgerySeed` extend either test. `ForgedBundleTest` does the same for a bundle, and rewrites the summary to whatever the verifier computes.

A wrong first rule: a net change was unconfirmed if either account was missing from the genesis and the state
came from a closed epoch. That flagged an honest export. An applied transfer has one currency, so one account suffices.
