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
A second message with equal values that was created before the first was paid still gets the first one's result. Nothing that 0.2.0 stored distinguishes it.
