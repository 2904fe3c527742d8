# A cancelled credit "may still execute"

**Found by** an independent test of the auditor's tools.

**How it showed.** A displaced payment's number had a final cancel, and the credited bank's list said `NOT_EXECUTED` for good.

**Cause.** `Disclosure` hid every receipt of other content from the payee, also that of a cancel.

**Fix.** A cancel has nothing to hide, so it is disclosed. Another transfer under the same number stays hidden, and the payee's action is the same for both kinds.

**Test.** `NetChangeTest.tellsThePayeeThatItsCreditIsCancelled`.
