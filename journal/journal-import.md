# Importing old keys

## Problem

After the upgrade to payment ids, a key that only an old journal knows is a new payment. An import is permanent, and `CompleteImport` ends all imports of a bank.
The likely mistakes are human: a forgotten journal, an outdated copy, a completion before the import has ended.

## Finding a forgotten journal

| Option | Misses |
|---|---|
| Every gateway with used numbers needs a journal | A standby's journal, and an outdated copy. |
| Also compare each journal's next number with the log | The first host's journal. A standby has read its entries, so its next number is current, but it has none of their keys. |
| **Every transfer and cancel in the log must be some given journal's own** | Only a journal that has sent nothing. |

The last is one rule for forgotten, outdated, restored and expired sources, and it reads only from the top down to the first unexplained order.
It cannot tell an expired key from a lost one, so a busy bank confirms a number once for each gateway. The check precedes the first import, because a failure that is bound to a key can never give way to the payment in a forgotten journal.

The used numbers come from a registry proof at a checkpoint of version 4. With plain lookups, "no receipt" would be a replica's claim, and a false one would list a paid order as unpaid.

## Gating `CompleteImport`

The admin's machine has neither the journals nor a gateway key. A confirming flag proves nothing, and a report file can be an old one.
So a finished import cancels the key `zinnia:journal-import-finished` last, and `complete-import` looks that up. A second import with more journals does not withdraw it.

## A key that ended with a sequence conflict is cancelled

The design cancels only keys with a cancel request. But the old releases told the application to pay such a key's order under a new key, and kept answering the old key with the conflict.
Left unused, it would pay when its file is submitted again. The same holds for a saved rejection that a recovery has displaced.

## Order tables

They are altered in place. New tables would lose the grants and the application's foreign keys. Some databases commit each `ALTER TABLE`, so a test fails the conversion at every statement.
It found that the first version renamed `sequence_number` before copying it, and then read a half-converted table as empty.

## Cost

203,020 keys of release 0.3.0 took 56 s on four replicas, on a machine with a load average above 50. About 40 s went to the old receipts, with one call for each. A batched call would shorten that, and is not needed for a single upgrade.
