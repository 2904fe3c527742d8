# A new member was taken for the clearing house

**Found by** an independent tester's reading, and then shown in a test. A message whose header named a new member as `InstdAgt` credited the creditor's bank instead.

**Cause.** The file was read with the members that the host had stored, before any call to a replica. An unknown `InstdAgt` of the header is skipped as the clearing house.

**Fix.** The command fetches the epoch records first. That costs one call to every replica. Only a dry run continues without an answer.

**Test.** `MemberControlsTest.creditsAnInstructedAgentThatJoinedAfterTheHostsLastCommand`.
