# A committee change that could not finish was sent, and valid ones were refused

**Found by** independent tests of epoch changes, of the operator's tools and of the core.

**How it showed.** With no faulty replica, `proposal submit` stopped writes until the banks signed another proposal: it counted a rejoining replica, a new machine far behind the log,
and two seats with a broken link between them. It refused a waiver after a restart of a named seat, and the documented planned move.

**Cause.** The command inferred each condition from something else. `SYNCING` stood for "would sign", the checkpoint for the log's height, and a majority's opinion for the links.
A moved seat was recognized by its peer address.

**Fix.** A replica states `can_close_epoch` from its signer state, keys, ledger and disk. Every counted machine must reach the seats' median committed height, and the counted seats must reach each other.
A margin of blocks was rejected, because one block can hold 16,384 entries: the command fixes the height once, and asks again for 5 s. A continued seat is recognized by its transport key.

**Cost.** A refusal takes 5 s. The command counts no replica of 0.2.0 as available. A link that breaks during an epoch change still delays it until its repair or a waiver.

**Test.** `ChangePreconditionTest`, `SeatStatusesTest` and `MemberReadyCommandTest`.
