# Three exemptions in the simulator's audit of clients

**Found by** a review of the project's records.

| Exemption | Now |
|---|---|
| The payer abandoned all orders after a `JournalBehindException`, and restarted a client that had stopped. | Any stop fails the run, unless two records close one epoch differently. That became possible once [cancels named their key](paying-once-in-the-client.md). |
| The books of a bank that ever lost its seat were not checked. | They are. |
| A saved entry could be left out of a replay for any other claim. | Only if its gateway has used a second journal. |

2,600 new seeds then passed, 1,000 of them with 2 malicious replicas of 4 or 3 of 7, so the removal revealed no defect.

In the 600 runs that counted it, no audited feed consumer's bank had lost its seat. `RetiredBankFeedTest` scripts that, without malicious replicas.
A bank without a seat trusts the replica that it reads, so a random run in which a malicious one omits its events would fail outside the promise.

`SeededRunTest` has 28 seeds that once failed. A run depends on the code too, so they need not take their old paths.
