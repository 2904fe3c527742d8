# The procedure for a revoked gateway showed another order's payment

**Found by** an independent test of [the fix for `transfer get`](get-shows-another-order.md).

**How it showed.** An order was pending under 0, a standby paid another under 0, and the gateway was revoked. The manual's `transfer get 0 --sender` printed `APPLIED` without a warning.
With `--journal` it advised repeating the key, which another gateway does not know.

**Cause.** The command cannot know where another gateway's journal is, and neither the manual nor the error passed it.

**Fix.** Both now name `--journal`, and the advice for another sender is `transfer find` with the order's reference. Without that option the command warns, and the known issue of an absent journal applies.

**Regression.** The next independent test found that advice for the nil UUID too, whose search shows unrelated payments. Such an order now gets none (`advisesNoSearchForAnOrderWithoutAReference`).

**Test.** `JournalCommandsTest.getsNoSuccessForTheFormerSequenceOfAnUnpaidOrder`.
