# `transfer cancel --all` omitted a return that a standby could pay

**Found by** a code review, and shown with the commands on in-process nodes.

**How it showed.** A return was cancelled under the key of 0.2.0, by its number or by a run that reported `RESERVED_UETR`. A standby held its UETR under the new key. `--all` exited with 0 and "No transfer is pending", and an application on the standby could still pay.

**Cause.** `--all` compared only open transfers with the reservations.

**Fix.** `cancel` stores the keys of the open returns, [as `submit` does](reserved-return-cannot-be-cancelled.md). `--all` exits with 3 while another key holds one of them, and with 1 once after that key has paid. If the message was submitted with this journal, it cancels the new key.

**Cost.** One synced write for a cancel while a return is open.

**Tests.** In `PaymentFileTest`: `reportsACancelledReturnUntilItsNewKeyIsDecided` and `cancelsTheNewKeyOfAReturnThatWasRejectedAsReserved`.
