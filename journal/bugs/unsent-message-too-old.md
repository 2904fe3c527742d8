# A message that was never sent could be neither paid nor cancelled

**Found by** independent tests of the payment commands and of the integration with other software.

**How it showed.** A message of Friday for Monday was refused until Monday, and `TOO_OLD` from then on. So was a message of six hours ago with a local `CreDtTm` in New York.

**Cause.** The creation time was `CreDtTm` alone, read as UTC+14 if it had no offset. No option could correct it.

**Fix.** `MessageTime` is the range in which the message could first be sent: from `CreDtTm`, or from the start of a later settlement date, in every time zone. The default is the start of that range, which no attempt of any release precedes. If the ledger's expiry time is within the range, the file is refused, and `--created-at` or `created_at` selects a time in it.

**Rejected.**
- The host's time zone. A repeat on a host further west would have a later creation time than the first attempt, and could pay again.
- The offset of `CreDtTm` for the settlement date. Many banks write `Z`, and 0.4.0 has sent their messages from local midnight on.
- UTC+14 alone, as the report suggested. On a busy ledger, Monday's message would be `TOO_OLD` from 09:00 UTC on.

**Test.** `PaymentReadersTest.datesAMessageByWhenItCouldFirstBeSent` and `RetentionTest.asksForTheCreationTimeOfAMessageThatIsTooOldOnlyInSomeTimeZones`.

**Cost.** Such a message reads the last final header first, and may need the option. A later settlement date now makes an order younger, as a later `CreDtTm` always did.

**Two corrections after a second independent test.**
- A host further west refused the repeat of a paid message with exit code 1, because the settlement date had not begun there. The reader now refuses only a date that has begun nowhere, and the local date is checked after the lookup. A wholly sent message gets its results, and a partly sent one exit code 3. The test is `PaymentFileTest.reportsAMessageThatAHostFurtherEastHasPaidAndSendsNothingBeforeTheLocalDate`.
- A stated time was raised to the start of the range, so a repeat with a changed settlement date became a new order despite `--created-at`. It is now only lowered. This came from reading: on a real cluster, the lookup still found the forgotten payment.
