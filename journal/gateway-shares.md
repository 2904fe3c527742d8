# A share of every pool of the gateway API

**Found by** independent tests of the gateway API and of the ledger, on four replicas:

| Caller | Effect | Cause |
|---|---|---|
| A stolen key with 256 calls that have no request | Its revocation failed. | The admin shared the bank's quota, and a call had no timeout. |
| The same calls, or 16 unread feeds, after the revocation | The key read current balances, and its bank could not read. | The key was checked with the headers, or when a batch was sent. |
| One bank with 16,384 idle streams | No other bank could submit. | A total without shares |
| Four addresses without a token | No gateway could connect. | The same |
| Unfinished requests of 1 MiB | The direct memory ran out. | Calls were counted, and bytes were not. |
| A paused submit stream | Its 256 KiB window was outside the byte limit. | The window was not counted. |
| 64 late transfers a second | Another bank got 83 of 6,000 receipts. | A skipped entry held its slot for 8 s, and shares went by stream. |

**Fix.** `FairPool` holds connections, calls, request and response bytes, submit streams and feeds. A full pool evicts from the largest gateway of the largest party.
An admin is a party of its own, and all callers without a token are one. `GuardedCall` ends a call at its timeout or when its key becomes invalid, and a query checks the key again when it runs.
`PendingTable` gives turns and shares to banks first, and an entry that its block skips is refused at once, [except a late transfer](defects-refusals.md#one-late-transfer-stalled-its-gateway).

**Rejected.**

- Fixed quotas. A replica mostly serves its own bank, which would lose 30/31 of the capacity.
- Refusing a passed deadline at admission. It needs the replica's clock, and four other kinds of entry are admitted and skipped too.
- Closing a submit stream as soon as its key is invalid. The receipt of an admin key's rotation arrives on it afterwards.

**Cost.** Throughput was not measured. In an overload a replica's own bank gets as many turns as each other bank there, however many gateways it has.
A caller that reads nothing of a response for 5 minutes loses its connection.

**Tests.** `SharedResourceTest`, `SmallServerTest`, `SessionTableTest` and `PendingTableTest`.
