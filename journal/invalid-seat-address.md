# One bank's invalid address stopped every bank's commands

**Found by** an independent test of the operator's tools.

**How it showed.** A bank signed its own seat with a trailing space in its gateway address. After the change, every bank's payments, revocations and proposals failed with "Unparseable port number".

**Cause.** Only `member create` checked addresses, and the client threw while it created the channel, outside its handling of a failed call.

**Fix.** The client takes an invalid address for one at which nothing listens. `proposal sign` and `member ready` refuse such a seat. Epoch records stay valid with any address, since released chains can have one.

**Test.** `InvalidAddressTest`.
