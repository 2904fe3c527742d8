# A relayed key rotation executed, and its caller got only refusals

**Found by** an independent test of the governance client.

**How it showed.** One `submitAdminEntries` call had the three entries of a rotation. All were applied, and every replica then answered that they were not signed by a current admin key.

**Cause.** Only the rotation itself was accepted under the replaced key. Any earlier entry in the same call failed the whole request.

**Fix.** Every executed entry is accepted if it has the log's signature, or if a former admin key signed it and the log's copy. A replayed entry has zero bytes in place of a signature, which authenticate nobody.

**Cost.** A request with an invalid signature costs one index lookup, as one with a rotation did.

**Test.** `AdminSequenceTest.returnsTheReceiptsOfEntriesWhoseKeyIsReplacedInTheSameCall`.

An entry that does not execute is [a separate case](refused-admin-entry-hides-receipts.md).
