# Omitted events and the order of execution need new features

The manual allows two surprising answers. This is an argument from the formats and the rules, and nothing was built.

## A faulty own replica can omit an event

A header commits to one tree of all results, in log order. A path proves that a result is in it, and nothing short of all leaves proves that a bank has no other.

| Option | Why it is no fix of the present product |
|---|---|
| The feed reads every result | Each bank's gateway would get all 60,000 transfers a second, with the other banks' payments, which the API hides from it. |
| `f + 1` replicas confirm each range, as for a statement | Every event is then read 11 times, and a feed stops when it reaches fewer replicas. One feed is [already short of capacity](feed-catch-up.md) after a fork. |
| A header commits to each bank's events | This ends it, at one path for each block. It needs a new header, a new proof and both verifiers, and gateways of 0.4.0 could not read that header. |

A statement already finds an omission, and `reconcileBooks` one that changes a balance.

## Transfers can execute out of order

An entry names no predecessor, so any order of two signed entries is a valid log. A faulty replica, a leader or a replay can therefore reorder them whatever the client does.

| Option | Why it is no fix of the present product |
|---|---|
| A busy client keeps one stream with rounds | It limits that client to [one replica's uplink](gateway-spreading.md), and still leaves failovers and faults. |
| The client sends an order only after the previous receipt | It holds for saved receipts, at about two orders a second. A caller can do this for the payments that depend on each other, as the manual advises. |
| An entry names its predecessor, and the ledger defers it until that has executed | This ends it. It needs a new operation, a rule for the replay, and an argument in every interface. |
