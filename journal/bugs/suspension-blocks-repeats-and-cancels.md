# In a suspension, a repeat got no receipt and cancels were slow

**Found by** an independent test of the core. Behind 300 waiting transfers of a suspended bank, the repeat of a finally paid order stayed pending. Tests of the relays saw such a bank's cancels finish at 35 to 60 a second.

**Cause.** The client took a refusal for the suspension as congestion. It halved the stream's window down to 8, and paused the whole stream for over a second. So only the first 8 transfers were ever sent, and 8 cancels between two pauses.

**Fix.** That refusal now pauses only the new entries of its stream, for a second, and keeps the window. In each pause the client looks up the next 4,096 waiting ids, in a cycle. A repeat gets its receipt that way, and so does an order that another host has cancelled.
Moving the refused transfers to the deferred queue was rejected: after the resumption, later transfers would overtake them.

**Test.** `SuspendedBankTest`. On four real replicas that shared four busy cores, a relay finished 5,000 cancels in 16.8 s while 1,000 transfers waited (one run).
**Cost.** During a suspension, a replica looks up at most 4,096 ids a second for each client with waiting transfers. A repeat waits about a second for every 4,096 transfers of its client. The ledger still executes at most 64 cancels of a suspended bank in a block.
