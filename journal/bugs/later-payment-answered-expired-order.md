# A later payment answered an expired order

**Found by** independent tests of the clients, on real processes, after [three fixes](forgotten-receipt-answered-lookup.md) of the same mechanism.

**How it showed.** Each case needs a key that is used again after the retention.

1. A cancelled order read as `APPLIED` once a later order with its key was paid: in a repeat, a lookup and a cancel, and through a replica that withheld the horizon.
2. A JSON array with one old order reported a new order as paid, with the forgotten receipt, and never sent it.
3. `transfer cancel` with several keys reported a new order as cancelled, with the forgotten cancel. It was then paid.
4. From reading, and then with mock replicas: an expired repeat shared the open submission of the later order, and so its receipt.

**Cause.** The rule exempted applied entries, for messages without a time zone and for orders that execute as they expire. The other three gave one order the creation time of another.

**Fix.** [One search decides for every interface.](../order-identity.md) An array looks each row up with its own time. A cancel of several keys refuses an expired time. Requests whose creation times are over five minutes apart get separate submissions.

`transfer get` and the HTTP lookup now say `TOO_OLD` for any expired order without a result. They said "not found, repeat or cancel it".

**Tests.** `ReusedKeyInterfacesTest` has 12 interfaces, four first outcomes, three later ones, and equal or other values. `ReusedKeyTest` has the faulty replica, the shared submission and the order that executes as it expires.

**On real processes,** the five requests of case 1 gave `APPLIED` before and `TOO_OLD` after.

**Cost.** A message without a time zone that needed `--created-at` needs it in its repeats too. Without it, the repeat was `ACSC`, and is now `PDNG` with `TOO_OLD`. `RetentionTest.asksForTheCreationTimeOfAMessageThatIsTooOldOnlyInSomeTimeZones` now expects both.

## What a test of the fix found

An independent test on real processes found that the cancel of an expired order cancelled a new order with its key, if both were open in one client. The client applied a cancel to every submission with the id. It now spares those that were created over five minutes later. The test is `ReusedKeyTest.cancelsNoLaterOrderWithTheCancelOfAnExpiredOne`.

That fix caused a regression, which the same test found: a cancel that stated a time over five minutes too early waited behind the open order, so a suspended bank could not cancel it. The client now spares the later order only if its horizon has expired the cancel. The test is `ReusedKeyTest.cancelsAnOpenOrderWithAnEarlierTimeThatHasNotExpired`.

**Cost.** Such a cancel waits up to 250 ms longer, and for a replica's first response.

**Still open.** A third test let the client's replica withhold the horizon. The cancel then looks unexpired, and cancelled the new order in 6 of 6 cases. That result is true, and nothing pays twice. Release 0.4.0 always cancelled it, so the fix stays. `ReusedKeyTest.cancelsNoLaterOrderIfItsReplicaWithholdsTheHorizon` is an expected failure.
Two fixes are left to try: confirm the horizon with `f + 1` replicas, or send the cancel ahead of the open order, so that the ledger decides.
