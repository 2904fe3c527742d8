# A client abandoned healthy replicas that read a long unlisted branch

**Found by** an independent test of recovery. A committee change closed a forked epoch, so no decision listed the losing branch of 1,000 blocks.
With 20 ms for each disk read, `transfer reversals` left every replica after 15 s and exited with 3. A feed would report itself stale and fail over.

**Cause.** A cursor's position in a branch is only a replica's claim, so the client counted it as progress only within the segments that a decision lists.
Those omit a missed branch, and the common blocks that a feed with openings reads again under each tip.

**Fix.** A batch carries `passed_block`: the displaced block that the replica read last, with its tip's certificate and its displacement.
`ReversalProgress` verifies it and counts the heights gained under each tip, for the listed tips and at most 128 others in a call. The feed and `FeedScan` use that one count.
A certificate alone was rejected as the bound: any certificate of the surviving chain would let a faulty replica claim its whole height.
A replica with a quorum of a closed epoch's keys can invent displaced blocks, as it could already invent reversals.

**Cost.** One optional field. One more block proof to send and verify in each batch while reversals are read.

**Tests.** `ReversalProgressTest`, `FeedReversalTest.provesADisplacedBlockThatHasNothingForTheBank`.
