# An unrelated admin entry of the winner reverted saved transfers

**Found by** an independent test of the core, on real processes. The losing side of a fork opened an account and paid into it. On the winning side another host of that bank set a limit. Ten saved transfers ended as `REJECTED_UNKNOWN_ACCOUNT`.

**Cause.** Both hosts took the lowest unused sequence number, so the replay skipped the opening.

| Option | Verdict |
|---|---|
| The replay executes a second entry under a used number | Receipts, reversal proofs and the verifiers of 0.4.0 rely on one entry for each number. |
| The replay gives the entry a new number | It would defeat a final cancel of that number, and the reversal proof would call an entry reverted whose change is in force. |
| **Senders choose numbers that do not collide** | Chosen. |

**Fix.** The commands and the library number the entries that transfers depend on from a random start: new accounts, new gateways and `CompleteImport`. [Limits and revocations](replayed-gateway-loses-its-limits.md) followed. The others stay consecutive. If one of those loses its number, no saved transfer fails, and its command signs it again.

**Tests.** `CommandsAcrossForkTest.keepsATransferIntoAnAccountThatWasOpenedBesideAnotherAdminEntryOfTheWinner`, and `SignedGroupTest.numbersTheAdminEntriesThatEnableTransfersFromARandomStart`.

**Cost.** One interval of 16 bytes in the state for each such command or client.

**What remains.** From 32,768 intervals on, a bank's numbers are consecutive again, so that it stays below the ledger's limit. A library of 0.4.0, and a program that chooses the lowest number itself, can still collide.
