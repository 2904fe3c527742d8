# Returns

## The problem

A pacs.004 was an ordinary transfer. A return of $5,000 for a payment of $1 settled, and so did one for a payment that never existed.
Only a journal and a reservation stopped a second return, and only for returns with `OrgnlUETR`.

## Options

| Option | Result |
|---|---|
| A `Return` operation that the ledger checks | Rejected. Execution would need the original's amount and payee, and so a block read. The index has only positions, and a vote must not need the archive. |
| The command checks everything by lookups | Rejected. Two hosts both find no earlier return, and both pay. |
| The command checks the original, and the ledger the repeat | Chosen. A final original cannot change, so that check has no race. All returns of one original share a reference, which the ledger pays once. |

The cost is that an original has at most one return, even a partial one. A library client can still send any transfer; the check guards against mistakes, not against the bank's own keys.

## Without a UETR

The first plan refused every return without `OrgnlUETR`, since the original then has no reference in the log. That would have excluded SEPA returns.
But a pacs.004 repeats the identifiers from which the payer derived its idempotency key, so the payee can compute the payer's id. `FindPayments` takes a `paying_bank` for that, and answers only with transfers to the caller.

The return's reference comes from the same identifiers, not from the id that the lookup finds. Otherwise it would depend on the log, and a changed row could not be detected before the lookup.
An original with a reference is never accepted by its id, because it could then be returned once under each name.

## A refused return makes the file invalid

A row with `RJCT` and no receipt was the alternative. But "not found" proves nothing: the original can arrive a second later, and the next run would pay a row that was reported as finally rejected.

## The key of version 0.2.0

That version left `MsgId` out of the key of a return without `RtrId`, so a second message looks like a repeat of the first. Version 0.3.0 reported it as paid.
Two facts now tell them apart: other values, or a `CreDtTm` over a minute after the payment's block. Such a message uses its own key, and the ledger rejects it as a duplicate.
Nothing that 0.2.0 stored distinguishes a second message with equal values that was created before the first was paid. Our first design gave it the first one's result, `ACSC`, and listed that as a limit. It is a wrong answer.

| Option for such a message | Result |
|---|---|
| `ACSC` | False for the second message. |
| `RJCT` with `AM05` | False for the first, whose sender would credit its customer again. |
| The file is invalid | True, but it blocks the other rows for ever. |
| `PDNG` with `AMBIGUOUS_RETURN`, and the paid receipt in the message | Chosen. It is true for both, and `PDNG` already forbids paying another way. |

The cost is that the first message, repeated after the upgrade, no longer gets `ACSC`.
We found two more cases on the way. A `RtrId` equal to `OrgnlTxId` gives the same key as a missing one did, so an old payment of that key is ambiguous too.
And a former key whose result was saved but not final let the row be sent without the check of its original; that lookup now waits for finality.

## Originals from before the upgrade

An old return without `OrgnlUETR` has a reference derived from its gateway and key, and the key covers `RtrId` and `MsgId`. So a second return was paid, also of an original that has a UETR.

| Option | Result |
|---|---|
| Derive the old reference for each gateway | Rejected. It finds only a repeat of the same message, which the import already covers. |
| Scan the old blocks for a transfer in the other direction | Rejected. A return can be partial and use other accounts, so between two active banks nearly every transfer matches. |
| Refuse, unless the return's reference is paid | Chosen. An old return with `OrgnlUETR` has that reference, so the ledger answers `AM05`. Otherwise a person checks the statement. |

The error message has the command that pays the return under its own key and reference, so no option overrides the check, and a later return still gets `AM05`.
The refusals end once the old originals are beyond the retention. A transfer without `OrgnlUETR` that preceded its original counts as an ordinary payment, since the log had nothing to return.
