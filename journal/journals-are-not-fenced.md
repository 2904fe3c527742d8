# Nothing fenced another journal

**Found by** a review of the project's records and by the simulator, and then shown on real processes by a recorded history that was checked against the promises.

| Trigger | Result |
|---|---|
| Two hosts with their own journals send at the same time. | Paid twice |
| A cut-off replica delivers a stopped host's entries after the standby has paid. | Paid twice |
| A journal is lost during a fork, and the recovery replays its entries. | Paid twice |
| A gateway restarts and reaches no quorum. | It sends nothing. |

**Cause.** A survey describes the past of one branch. Nothing stopped an entry that was in flight or on another branch, and the survey needed a quorum.
The simulator hid this: its payer had one host, lost its journal only with nothing in flight, and was exempt from the check after a loss in a fork.

**Fix.** A process sends a claim before its first order and signs with the claim's token. The ledger skips other tokens, and a replay skips an entry whose number has another owner. A claim replaces a survey that fails.

**Changes to the first design.**

- Gap aborts and repeats of finished keys use the plain epoch while the process has no claim. Otherwise opening a standby would fence the active host.
- Open claims have no stored number. If a rejected claim takes theirs, they move up and release nothing.
- The loser of a race acts only on final receipts. That lets the winner proceed, so there is no random delay.
- Finished entries are imported again only if they have a reference. Another entry could otherwise answer a second key, which would stay unpaid.
- The first claim does not release a converted journal's numbers. Only versions without claims can have used those, and they are not fenced anyway.
- The surveys keep their quorum when one answers, for the same versions.
- The state has the height of the last applied claim, so a replay normally reads no block for claims. Its chunks precede the account pages.
- An entry with another token does not compete with a pending one at a replica. It is refused with that entry and sent again.

**Failed attempts.** The first client repeated the survey after the claim that replaced it, and so claimed forever. A recovery that displaced a final claim stopped the journal for good; with that proof, the client now forgets its claims.
Displaced claims appeared as reversals, and are now left out of feeds and incidents. Claims had no limit for a block, so one gateway could have filled the undo log.

**Cost.** Each sending process adds an entry and a commit before its first order, and a takeover waits for finality. A second journal's claim can revert displaced transfers, with proof.
Without a quorum in reach, each pause of 2 s costs two failed surveys and a claim. `backup export-accounts` counts claims as missing entries. The state, the operations and the journal have new elements within their format versions 3.

**Fixed later:** [a later attempt's receipt](fenced-host-takes-later-attempt.md), and [a takeover between a cancel and its abort](running-hosts-cancel-stops-standby.md).

**Tests.** `ClaimTest`, `JournalClaimTest`, the last four cases of `JournalFailoverTest`, and the simulator's payer, which now has two hosts and no exemption.
