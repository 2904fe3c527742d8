# A fenced host reported a cancelled key as applied

**Found by** a test of the design of claims, against mock replicas. It was not shown on real processes.

**How it showed.** A standby cancelled a key, and paid the order in a second attempt with number 3. The fenced host gave the first key number 3 too. A faulty replica ignored that host's lower numbers and returned the receipt for number 3.

**Cause.** A receipt has neither the key nor the token, so the client took any equal one for its own.

**Fix.** A later attempt follows the key's final abort or cancel, which has a lower number. `PredecessorCheck` therefore defers a key's result until each lower number has its own submission's receipt.
For a final result those must be final too, because saved ones can be of another branch. A number that stays without a receipt, such as a held one, needs a later survey of a quorum that shows it unused.

**Failed attempt.** Releasing a number also removed its submission from the check, which then never passed it on.

**Cost.** Results in order are not delayed. One that overtakes a lower number waits for that, or for about 1.25 s and a survey; above a held number, for at most 250 ms and a survey.
Without a quorum in reach, or after a revocation, it stays unknown. Each submission with a journal costs one more tree entry until it is final.

**Tests.** `JournalTakeoverTest`.
