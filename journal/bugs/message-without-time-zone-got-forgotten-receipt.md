# A message without a time zone got a forgotten receipt

**Found by** an independent test of [the rule for reused keys](../order-identity.md), on real processes.

**How it showed.** The retention was 24 hours. A new pacs.008 with a local `CreDtTm` reused a `TxId` that had been paid 27 hours earlier. It was reported as `ACSC` with the old receipt, and never sent.

**Cause.** The lookup dates such a message up to 26 hours early, so the forgotten entry looked like its own. The check of the time zone ran only if a key was unused.

**Fix.** Without a stated time, a row gets no entry that the ledger has forgotten and that precedes the message's latest possible time. The command asks for `--created-at`, or reports `TOO_OLD` if the message has expired in every time zone.

**Test.** `RetentionTest.givesAMessageWithoutATimeZoneNoForgottenEntry` in `cli`.

**Cost.** The repeat of such a message looks up one more key. Beyond the retention it needs `--created-at`, where it got its result before.

## Two smaller finds of the same test

| How it showed | Cause and fix | Test in `RetentionTest` |
|---|---|---|
| The payee's `transfer get --sender --created-at` reported a cancelled order as paid, after its key was used again. | It ignored the time. A transfer that can be a later use now gives `TOO_OLD`. So does an order that was paid while it expired, which the payee finds without the time. | `givesThePayeeNoLaterPaymentForAnExpiredOrder` |
| In an outage, `transfer cancel` of several old keys exited after 2 s, whatever its `--timeout`. | The rule's new check of the expiry was not repeated. It now uses the retries of a file's lookups. | `usesItsWholeTimeoutToCancelSeveralOldKeysInAnOutage` |
