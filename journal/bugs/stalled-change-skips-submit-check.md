# During a stalled epoch change, `proposal submit` sent a change that stopped the log

**Found by** an independent test of the core.

**How it showed.** A committee change waited for a crashed replica. A second change, whose new machines were down, was sent with only a warning. When the replica returned, that change won, and the log had no quorum.

**Cause.** In a frozen epoch the command waived every check, because writes had stopped already. But a change also decides the next committee.

**Fix.** In a frozen epoch only the check of the closing supermajority is waived. The new machines must answer, and a change that retires a seat must leave a quorum. Requiring that quorum of every change was rejected: it would refuse the fresh seats that the status advises together with a waiver.

**Test.** `checksTheNewMachinesAndTheNextCommitteeDuringAnEpochChange` in `SeatStatusesTest`.
