# Lists and statements for the back office

## Changed payments

After a drill the console showed a bank's net change, but not the payments behind it. The list needed a bundle export and its verification, and the proofs a second command.

| Source | Result |
|---|---|
| The incident analysis | It has every bank's reversals, but no proofs, and only as of the end of the replay. |
| The feed's reversal proofs | Chosen. The console and the command share one classification, each row has its proof, and the list shows the present state. |

The incident analysis gives a cancel that lost to its transfer a net change of zero, because a cancel has no amount. For the payer that is the same risk as a rejection that became applied,
so the list takes the transfer from the surviving receipt. The two totals can therefore differ.

The camt messages are written as text. Every value is an id, a number or a constant, and the object model of the ISO 20022 library neither streams nor validates. The ledger allows
amounts of 19 digits and the schema 18, so such an amount is divided into entries. A balance cannot be divided, and is refused.

## Statements

Replicas keep only the last checkpoint's state, so no balance at an earlier time has a direct proof.

| Option | Cost | Result |
|---|---|---|
| Sum from the genesis | The whole history | The earlier behavior, with all lines in memory. |
| Compute back from the last checkpoint | From the range's start until now | Chosen. It trusts one replica not to omit a transfer. |
| Keep a checkpoint's state for each day | The range alone, with direct proofs at fixed times | Not built. It needs a retention rule, and a checkpoint at each bank's cut-off time. |

The ends of the range are proven by two adjacent final headers. Block time can fall at the start of an epoch, so the replica searches epoch by epoch; one binary search
would put a block into two statements or into none. None of this has been measured on a long history.

## The operator API's limits

A limit of 16 MiB on the body did not bound memory: `[{},{},…]` builds an object and a map for every three bytes. The token count is now checked by a streaming pass before any tree
is built. Four threads also served both reading and handling, so four incomplete requests blocked `/livez`. Now each connection reads on its own thread, and permits bound the handlers.
256 stalled connections still block the listener for up to 60 s.
