# The ledger's rules in versions 1 to 4

A replica proposes a block of these versions only to finish a replay, but stored ones must give the same outcomes and state roots. Each section lists how a version differs from the next,
starting from [version 5](../docs/ledger.md). The code of versions 1 to 3 is in the packages `org.zinnia.ledger.legacy` and `org.zinnia.ledger.state.legacy`.

## The rules of version 4

Version 0.4.0 set no header flag 64.

- A group's expiry time has no upper limit.
- When block time falls, the marks fall to it, and the expiry time to it plus the margin. An epoch change adds no mark.
- The first pass of a replay skips every entry of a gateway to which `READ_ONLY` applies, as `SKIPPED_NOT_AUTHORIZED`, before it looks at the id.
- A replay keeps every rejection of an admin entry.

## The rules of version 3

Version 0.3.0 set no header flag 32.

- Every entry has a sequence number and its own signature. It is `SKIPPED_SEQUENCE_USED` if its gateway has used the number.
- It is `SKIPPED_SEQUENCE_GAP` if the number is over 65,536 above the gateway's first unused one, or if its bank would get over 262,144 intervals. So is a claim number, unless the entry is the next claim.
- A reference can be paid twice. There is no horizon, and operation codes above 15 are malformed.
- A `READ_ONLY` gateway can cancel, and its transfers are `REJECTED_NOT_AUTHORIZED`. A suspended bank's cancels have no limit.

### Claims

A claim lets one process fence the other senders of its gateway. A gateway's claims have consecutive numbers from 2^62, which are not among its intervals of used numbers.
An admin identity has none. A bank's claims beyond 256 in one block are `SKIPPED_DEFERRED`.

| Outcome | Condition |
| --- | --- |
| `REJECTED_MALFORMED` | Its number is no claim number, or `token` is not positive. |
| `REJECTED_ALREADY_EXISTS` | `previous_token` is not the current token, which is 0 at first. Or `first_sequence` is negative, or an ordinary number from it on is used. |
| `APPLIED` | Otherwise. `token` becomes current. |

An entry's epoch field is the epoch, or `NOT (epoch XOR token)` with the current token. The plain epoch is never fenced, and claims are signed with it.
The *owner* of a number is the newest applied claim whose `first_sequence` is not above it.

### Reservations

A reservation gives a reference to one idempotency key of its sender. No transfer is checked against one.
The ledger keeps each bank's applied reservations in order. When it has 1,049,600, it drops the oldest 1,024. The *holder* is the sender's newest one with the same reference, so each gateway has its own.

| Outcome | Condition |
| --- | --- |
| `REJECTED_NOT_AUTHORIZED` | The sender is an admin identity, or has the role `READ_ONLY`. |
| `REJECTED_MALFORMED` | `attempt` is negative. |
| `REJECTED_ALREADY_EXISTS` | There is no holder, `attempt` is 0, and another gateway has the reference. Or the holder has another `key_hash`, and `attempt` is at most 1 or at most the holder's. Or it has this `key_hash`, and only the new `attempt` is 0. |
| `APPLIED` | Otherwise. It becomes the holder, and keeps the `attempt` of a holder with the same `key_hash`. |

### Replay

A block leaves out applied entries whose number is already used. Its entries have its own epoch and a zero signature. The first rule that matches decides:

1. The gateway is unknown, the number is used, negative or 2^63 - 1, or the signer lacks [authority](../docs/ledger.md#authority): skipped. So is a claim that is not the next one, and an entry whose number has different [owners](#claims) on its branch and in the surviving history.
2. The entry was rejected or cancelled: it keeps that outcome, because its sender may have paid again. An applied claim executes again, despite a revocation.
3. In the first pass, a revocation of the gateway [applies](../docs/ledger.md#authority): `REJECTED_GATEWAY_REVOKED`.
4. An earlier displaced entry of this gateway rejected or cancelled a transfer with the same
   reference, and the winner or an earlier displaced branch applied that transfer:
   `REJECTED_DUPLICATE_REPAYMENT`.
5. In the first pass, a suspension, deadline or gateway limit [applies](../docs/ledger.md#authority): its usual outcome.
6. Otherwise it executes. If it lacks funds, it is `SKIPPED_DEFERRED` and tried again in a retry
   pass. The eighth retry pass, or the one after a pass that applied nothing, is the last and gives
   `REJECTED_INSUFFICIENT_FUNDS`.

A used number does not reject a replayed claim if the winner and the claim's *chain* have the same operation and outcome under it. A chain is a maximal run of segments, in the decision's order, of which each extends the previous one.
This exception does not apply if `first_sequence` decreases from one of the gateway's applied claims in that chain to the next.

### Chunks

**Claims** (type 4), for the gateways that have used a claim number, by id and 1,024 in each chunk but the last: a list of id (4), next claim number (8), and the token (4), number (8) and height (8) of the last applied claim, or zeros.

**Reservations** (type 5), by bank and oldest first, 1,024 in each chunk but a bank's last, which is not empty: bank (1) and a list of reference (16), gateway id (4), key hash (16) and attempt (8).

## The rules of version 2

Version 0.2.0 set no header flag 16. Its blocks verify under these rules, and so does the replay of a decision that it proposed.

- The state has no reservations, and code 14 is malformed.
- The state has no start markers and no claims, and code 13 is malformed. So is a cancel with a `key_hash`.
- A gateway limit rejects a transfer before it is final.
- A rotation needs no proof of possession, and code 15 is malformed.
- A period limit is renewed by an earlier time, and by a change to a longer period that began after the sum did.
- Only a report makes a segment commit-certified, and a replay consumes any sequence number.
- A gateway counts as revoked on a branch that limited it without having had the attested admin key.

## The original rules

Version 0.1.0 set no header flag 8 either. Its blocks verify under these further rules, and so does the replay of a decision that it proposed.

- A revocation of an unknown gateway is `REJECTED_UNKNOWN_GATEWAY`, and a key beyond the block's 256 is `REJECTED_LIMIT_EXCEEDED`.
- Entries under a key of their own block have no limit.
- Operation codes above 7 are malformed, and a registered gateway has the role `FUNDING`.
- Two banks can have one admin key, and approvals do not expire.
- A replay block's entries keep their epoch and signature, and skipped entries count toward the 262,144. So this replay needs whole blocks.
- A replay treats every segment as not commit-certified, and checks revocations in the retry passes too. It verifies the signatures of admin
  identities and of gateways registered above the fork.
