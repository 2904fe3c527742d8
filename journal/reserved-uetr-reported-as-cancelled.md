# A reserved UETR was later reported as cancelled

**Found by** a code review. A pending transfer whose UETR another gateway had reserved got `AM05` in one run, and `DS02` in the next. That invites a payment under a new UETR, while the other gateway can still pay.

**Cause.** Only the run that sent the reservation knew its refusal. A cancelled key is not reserved again.

**Fix.** For a cancelled key, the command reads the outcome of its last reservation from the journal, which imports it from the log if necessary.

**Rejected, by reasoning.** Reserving again would give a free UETR to a key that is cancelled.

**Cost.** One journal lookup for each cancelled row.

**Test.** `PaymentFileTest.reportsAReservedUetrInEachRunAfterItsCancel`.
