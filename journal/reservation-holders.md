# A reservation was taken from its holder, or outlived a refused file

**Found by** an independent test of the payment commands.

| Symptom | Cause |
|---|---|
| Another gateway's `--reference` removed the holder. | The ledger had one holder for the bank, although a stated reference is reserved for each gateway. |
| `--reference` took a UETR's reservation. | Its first attempt, 1, was above the UETR's 0. |
| A third key replaced a holder that had not failed. | A repeat lowered the holder's attempt. The journal also had no outcomes of its own reservations, so it raised the attempt for any failed key that had ever asked. |
| A refused file blocked its references for other ids. | The command reserved before it had checked the file's known ids and the other holders. |

**Fix.** The ledger has a holder for each reference and gateway. A repeat keeps its attempt, and attempt 1 replaces nothing. The journal keeps each reservation's outcome, so it knows the holder: the attempt depends on that key alone, and a file is refused before it sends anything.

**Rejected.** One index by reference: a gateway could fill its chain, and make each reservation of another gateway read a million rows.

**Not fixed.** The ledger does not learn that a holder has failed. A journal that no longer has the failure cannot tell that holder from a paid one, and refuses the reference. Replacing every holder that the journal does not know would pay a paid reference again.
A file that only the ledger refuses, for such a holder or a concurrent one, keeps its other reservations until their ids are repeated or cancelled.

**Cost.** The second index takes 10 MiB of each replica's heap for a bank with 1,048,576 reservations.

**Tests.** `ReservationTest.keepsAHolderForEachGateway` and `keepsTheAttemptOfAHolderThatRepeatsItsReservation`. In `PaymentFileTest`: `keepsAReservationAfterTheFailureOfAKeyThatNeverHeldIt`, `reservesNothingForARefusedFile`, and the expected failure `paysTheReferenceOfAFailedKeyThatHasLeftTheRetention`.
