# Outdated reads without a stale mark

**Found by** independent tests of the core, of the client library and of a recorded run. A later test of the clients found the fourth case.

| How it showed | Cause |
|---|---|
| For some hundred milliseconds after a committee change, a lookup missed payments whose receipts the caller held. | A replica applies the winner without its commit certificate, and lookups end at the certificate. Each epoch starts without locks, so `ReadIndex` confirmed any height. |
| After `atBank(n).awaitCheckpoint()`, a proven balance lacked final transfers. | The required height came from the selected replica's status, which no quorum confirms. |
| `GatewayClient.findPayment` returned a receipt that a recovery had displaced. | It did not ask for newer epochs, and took a saved receipt from a stale replica. |
| A lookup by reference listed the incoming payment without the bank's own. | The first reply with any receipt ended the search. That suits an id, but each bank can pay a reference. |
| An outage ended an order relay with "unknown or revoked". | One refusal outweighed any number of unreachable replicas. |
| A replica showed final height 106 beside its peers' 133, while finality was stopped. | After a catch-up across an epoch change, it ignored the closed epoch's `CONFIRM` certificates. |

By reading, there were four more. One replica's "not found" was an answer if the others were unreachable or stale. `getTransfer` returned null from stale replicas. `isGatewayRevoked` took one claim. The operator port's search was never confirmed.

## Fix

Each reader had its own rule. Now there is one on each side.

- **The replica.** `ReadIndex` confirms nothing below the epoch's starting block. `ReadConfirmation` marks a response of another epoch than the confirmed one, for the node and for the simulator. `Finalizer` adopts a closed epoch's certificate for a committed block up to the winner, which the decision has made final anyway. A stale replica answers an unknown key with `FAILED_PRECONDITION`.
- **The library.** `Staleness` judges every view, also against the starting block, because a replica of 0.4.0 does not. An absence, a reference's list and a revocation need `f + 1` current replicas. A refusal of the credentials needs a quorum: with `f + 1`, `f` liars and one replica that has missed the registration would suffice.

## Every read

"Confirmed" means that the replica waits for `ReadIndex`, or marks the answer.

| Library | gRPC | Commands and HTTP | What makes it current |
|---|---|---|---|
| `findPayment`, `findPayments`, `findReceivedPayments`, and the references of one paying bank | `FindPayments` | `transfer get`, payment files, `GET /v1/payments/{key}`, the import | New epochs first; confirmed. A receipt from a current replica, a final one from any, or `f + 1` current denials. |
| `findPaymentByReference` | `FindPayments` | `transfer find`, `GET /v1/payments?reference=` | The merged answers of `f + 1` current replicas. |
| An expired order, a duplicate's payment | `FindPayments` | Every submission | The same replies. The submission follows the epochs itself. |
| `getTransfer` | `GetTransfer` | `transfer get` | Confirmed, and marked. Null needs `f + 1`. |
| `requireFinalReceipts`, an import's old entry | `GetTransfer`, unconfirmed | The import | Final receipts only. An absence is unavailable. |
| `getAccount` | `GetAccount` | `account get`, `GET /v1/accounts` | One replica's claim; confirmed, and marked. |
| `getProvenAccount`, `listProvenAccounts` | `GetAccount`, `ListAccounts` | `account get --proof`, `list`, `statement` | Marked below the height of `awaitCheckpoint`, or in a closed epoch. Null needs `f + 1`. |
| `getGateway`, `listGateways` | `GetGateway` | `gateway list` | One replica's claim, marked in the same way. |
| `findGateway`, `isGatewayRevoked` | `GetGateway` | The admin commands | `f + 1` current claims for "unknown" and for the revocation. |
| `getProvenLimits`, `getProvenRegistry` | `GetGateway` | `gateway limit`, the import | The highest proof of all replicas. |
| `findNextSequence` | `GetGateway`, unconfirmed | The admin commands | A quorum's claims, and a receipt. |
| `awaitCheckpoint`, `findFinalHeight` | `GetStatus` | Proven reads, `transfer find --from` | A quorum's statuses. At a selected replica, a confirmed read precedes its status. |
| `getFinalHeader`, `findFinalHeader`, `findPastAccounts`, `submitReceipt` | `GetBlockProof`, `ListPastAccounts`, `SubmitReceipt`, `ResolveBlocks` | Statements, `receipt finalize` | They return the past. Null says only that no replica has supplied it. |
| `listEpochs`, `listProofs` | `ListEpochs` | `evidence`, `trust` | A quorum, or all that answer. |
| `getStatus` | `GetStatus` | `status`, `GET /v1/status` | One replica's own state, with no claim to be current. |
| The feeds | `WatchEvents` | Statements, `GET /v1/events` | The first batch is confirmed. The feed has its own rules. |
| | `SubmitGovernance`, `lookup_ids` | `proposal submit` | Receipts only. A missing one proves nothing. |
| | | The operator port's `GET /v1/payments` | Confirmed, or 503. |

## Tests

`EpochStartReadTest`, `LookupFreshnessTest` and `ConfirmedReadTest`.

The simulator accepted any "not found", and confirmed no read. Its lookups now wait for `ReadIndex`. `LookupProbe` looks the newest saved payment up at each honest replica, and the audit checks each absence against the lookup's height and the payer's results (`LOOKUP_FINDS_SAVED_PAYMENT`). Without the two changes of the consensus, 7 of seeds 1 to 150 fail with four honest replicas, each just after an epoch change. With them none does.

## Cost

- A client that reaches `f` replicas or fewer gets `UnavailableException` instead of "not found", so it cannot submit a payment file. A single payment still needs one replica.
- Without a quorum, a lookup returns no receipt that is only saved, and no list for a reference.
- A lookup by reference takes `f + 1` calls instead of one. Payment files avoid that by naming the paying bank.
- `GatewayClient.findPayment` asks all replicas for their epochs, at most once a second.
- After an epoch change, confirmed reads wait for the first commit.

## Wrong guesses

- "Only final receipts from a stale replica" seemed to be enough for references too, because each listed receipt is true. The list was not.
- `transfer get` and `GET /v1/payments/{key}` still asked for a reference's whole list to complete a duplicate. An independent test found that they no longer returned a final duplicate without a quorum, which 0.4.0 did. They now name the paying bank (`TransferFindTest`).
- Marking every view stale below the starting block would have been shorter. But the admin commands number their entries from unconfirmed reads, and would have failed just after each epoch change.
