# A stalled epoch change named no awaited bank

**Found by** an independent test of the core.

**How it showed.** One of four replicas crashed after its report. Writes stayed refused, and every status said "The replicas are deciding the next epoch" with an empty `waiting_for`. The advice to use fresh seats never appeared.

**Cause.** The status counted reports, but the decision also needs the votes of a sufficient set.

**Fix.** While the replicas decide, the status awaits the unreachable seats if the others are not sufficient. Once the replica has timed the view out, it also awaits the seats that have not, which finds a connected seat that does not sign. After 10 s in one view it names the remedy. A first idea, the age of each seat's last vote, would have named healthy seats during a long view.

**Test.** `StalledDecisionTest`.
