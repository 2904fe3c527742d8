# A transaction was rejected as a duplicate, and paid later

**Found by** an independent test of payment files, on real processes. A file had two transactions with one UETR. The first one's reservation did not apply, because the gateway was read-only or the replicas crashed. They got `PDNG` and `RJCT AM05`. A message with only the second then got `ACSC`, although `RJCT` is final. The UETR was paid once.

**Cause.** `PaymentRun.reserveUetrs` set `DUPLICATE_UETR` from the file alone, before the reservation had a result.

**Fix.** `confirmDuplicates` runs last, for every refusal that is based on the file or the journal alone.

| The UETR has | Result |
|---|---|
| A final reservation for another key or gateway, or a final payment | `AM05` |
| Otherwise, a pending row or transfer | `PDNG`, and nothing is sent |
| Only failed transfers, or a reservation for the duplicate's own key | A [tombstone](duplicate-paid-through-another-gateway.md) and a cancel, then `AM05` |

**Rejected, by reasoning.** Taking the refusal of the first row's reservation as proof: it can have lost to the second row's own key, which an interrupted message had reserved.

**Cost.** The second row is `PDNG` as long as the first has no final reservation. With `--wait saved`, such a file waits for finality.

**Tests.** In `PaymentFileTest`: `paysNoTransactionThatWasRejectedBeforeItsUetrWasReserved` and `paysNoRejectedDuplicateThatHasReservedItsUetr`.
