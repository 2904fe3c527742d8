# A UETR was paid again through another gateway

**Found by** reading, and then shown in a test: the same message was paid by two gateways of one bank. A replaced key or an expired retention has the same effect.

**Cause.** The check for `AM05` used only one gateway's journal.

**First fix.** `UetrSearch` reads the bank's final debits since the message's `CreDtTm`. That missed a payment that was not final yet, two commands that searched at the same moment, and a message that was created again with a later `CreDtTm`.

**Fix.** The command first sends a [reservation](../docs/ledger-legacy.md#reservations) for each new UETR, and the transfer only if that applied. The ledger keeps each bank's newest 1,048,576, so the log's order decides.
The command waits until the reservation is final, because both branches of a fork can save one. `--wait saved` gives that up. The search stays, for payments that have no reservation.

| Option | Why it was not built |
|---|---|
| Always search 24 hours, for payments or for announcements | At the peak a bank has about 330 million events a day. A command that runs now and then would read them before it pays. |
| Search saved blocks too | A recovery can revert them, so `RJCT` could be wrong, and two commands can still search at the same moment. |
| Let the ledger refuse any repeated reference | It needs every reference in the replicated state: 83 GB a day at the peak, at 16 bytes each. |
| A kind of transfer that the ledger checks | The feeds of payees with an earlier library could not decode the credit. |
| Release a reservation when its gateway is revoked | That gateway may have paid it. |

`--reference` and the CSV column are promised, and enforced, for each gateway only. Paying again through another gateway with the same reference is the documented step after a revocation.

**Cost.** A new UETR takes two entries and two sequence numbers, and its payment starts one finality later. Without finality it is sent only with `--wait saved`. A standby journal imports twice as many entries.
A bank's reservations take up to 44 MiB of the state and 54 MiB of each replica's heap. A UETR that a gateway has reserved and not paid is refused to the others.
A `READ_ONLY` gateway gets `PDNG` in place of `AG01`. Transfers of the library are unchanged.

**Tests.** In `PaymentFileTest`: `paysAUetrOnceWhileItsPaymentByAnotherGatewayIsNotFinal`, `rejectsAPaidUetrInAMessageWithALaterCreationTime`, `paysAUetrOnceIfTwoGatewaysSubmitItConcurrently` and `sendsNoTransferBeforeItsReservationIsFinal`. `ReservationTest` and `ReservationTableTest` cover the ledger.
