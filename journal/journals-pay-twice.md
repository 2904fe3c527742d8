# Two journals gave one key two outcomes

**Found by** independent tests of the client library and of the payment commands, and by a recorded history that was checked against the promises.

**How it showed.** One host sent at a time, with 30 s between them.

| Trigger | Result |
|---|---|
| An open standby repeats an order with a recomputed deadline | Paid twice |
| A standby, a failback or an empty journal repeats a finally cancelled key | Paid |
| A failback after the standby rejected or paid a key | The rejected key executes. The paid key is paid again, or reported as rejected. |
| One replica hides the used numbers from an idle standby | Paid twice |
| A new journal starts during an outage | A paid row is `RJCT`, unsent rows stay `PDNG`, and `transfer get` shows another order. |
| One missed deadline | The standby refuses to start. |
| `cancel` races with `close()`, and two restarts follow | The only journal is refused. |

**Causes.** A key got its number, or an imported outcome, before the import had ended, and three code paths then tried to correct that. The log did not say which key had failed, so each journal guessed.
The idle check believed one replica. Gaps were closed with cancels, which the next process took for another journal's.

**Fix.**

- A submission has no number until the journal is complete. Any sign of another journal releases every open number, and the check imports a final receipt for each.
- `KeyResolver` is the only code that matches a key with imported entries.
- A failure is reported as final only once an abort names its key. Gaps are closed with aborts too. Every release rejects code 127 with a receipt, so no replica changes.
- The idle check surveys a quorum, also in the order relay.
- Journal format 3 gives open entries an id. Conversion keeps their numbers, and the key tables are unchanged.

**Changes to the first design.**

- It left a regained number out of the import. If the other host sends no aborts, that entry can be its later attempt, whose key would pay again. Entries with a reference are therefore always imported.
- The first implementation also sent an abort after `cancel(sequence)` of a number without an order. `JournalCommandsTest` showed that a standby then no longer stopped. That cancel can be for an order that is open in another journal, which would have resumed it.
- It also reported a gap's abort as `CANCELLED`. That would invite a second payment for the same reason, so `cancel` fails and `transfer get` exits with 3.
- An imported cancel stays an open entry until the import ends, because its abort can be in a later window or follow a crash.
- A receipt for an old number no longer counts as recent activity, or claiming a rejection would have skipped the idle check.
- Clients without a journal still close gaps with cancels. An order relay takes any other entry under an order's number for a lost commit.

**Cost.** A failure takes another entry and another round to finality. The first submission after 2 s without a receipt waits for a quorum's answers, and is not sent without them.
A journal has at most 32,768 numbers in flight. A revoked gateway cannot send its abort, so its last rejections stay unreported.

**Left to [claims](journals-are-not-fenced.md).** Hosts that overlap, late entries of a stopped host, a journal that is lost during a fork, and a restart without a quorum in reach.

**Tests.** `JournalFailoverTest`; `RandomFailoverTest`, of whose 20 seeds the old code fails 14; `JournalCommandsTest`; the conversions in `ClientJournalTest`.
