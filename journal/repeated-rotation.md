# A repeated rotation of the admin key exited as rejected

**Found by** an independent test of the operator's tools.

**How it showed.** `member rotate-admin-key` timed out, the rotation became final, and the repeat exited with 1. An operator who then discarded the new key would lock the bank out.

**Cause.** The repeat authenticated with the replaced key.

**Fix.** If the replicas refuse the old key, the new key sends the same rotation. Its final rejection as a duplicate shows that the new key is in force. Believing a replica that accepts the new key's token was rejected, because that has no proof and no finality.

**Cost.** A repeat adds one rejected entry to the log.

**Test.** `ChangePreconditionTest.confirmsARotationThatIsRepeatedWithTheReplacedKey`.
