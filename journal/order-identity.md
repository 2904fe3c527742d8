# Which entry is an order's

**Problem.** A caller names an order by its key and its creation time. A receipt has no creation time, and a key can be used again after the retention. Lookups, expired submissions, the submit stream and `transfer get` each had their own filter, and [each fix left a case](bugs/later-payment-answered-expired-order.md).

**The rule.** The ledger executes an order until the *previous* horizon expires it, and forgets only what lies below that horizon. So an entry cannot be a later use unless the previous horizon of its block has expired the order, and in that case the order cannot have executed there. The outcome and the values play no part.

A header names only the present horizon, so `KeyReuse.classifyReceipt` has three results, and `OrderFinder` resolves the two open ones:

| Class | The header shows | Resolved by |
|---|---|---|
| `SAME_ORDER` | Neither of the following | No call |
| `POSSIBLY_EARLIER` | A time over five minutes before the order | Whether `f + 1` replicas retain it |
| `POSSIBLY_LATER` | A horizon that has expired the order | The final header before that horizon's move, which one replica proves |

The submit stream passes a `POSSIBLY_LATER` receipt to the same search. It confirms a `POSSIBLY_EARLIER` one itself, because the order must otherwise be sent again. An applied import is never a later use, since it stands for an entry from before the upgrade.

| Option | Verdict |
|---|---|
| Refuse every entry whose own header has expired the order | One line. But an order that is paid between two moves, as after an outage that outlasts the retention, would be `TOO_OLD` even for the client that had just sent it. |
| Accept that entry if `f + 1` replicas have forgotten nothing above the signed horizon | It helps only the sender, and only until the next move. Lookups would disagree with it. |
| Compare the values | A lookup and a cancel have none, and a standing order has equal ones. |
| Use the latest time of a message without a time zone | It keeps the wrong answer for up to 26 hours, which is when a bank sends a failed message again. |
| Put the previous horizon in the header | A format change, which would not cover the blocks of version 4. |
| **Search the final headers for the move** | Chosen. The answer is the same for every caller, and at any later time. |

**Cost.** None for an unexpired order. A `POSSIBLY_LATER` receipt takes about twice the logarithm of its distance from the move in calls, once for each horizon in a batch. It waits while those headers are not final, and is `TOO_OLD` if it is final and no replica supplies them.

**What follows from the rule.** If an order was never sent, and another one uses its key before the previous horizon has expired the first, the two are one order to the ledger. That is a key used twice within the retention. An order that executes in the very block of the second move after its expiry is `TOO_OLD`.
