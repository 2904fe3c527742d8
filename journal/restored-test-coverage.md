# Tests that were given up, or never seen to fail

**Found by** a review of the project's records. Each test below failed with the bug planted in the product.

| Planted bug | Test |
|---|---|
| A later replay block omits a displaced block that was lost after the index was built. | `ReplayTest.continuesAtABlockThatIsLostAfterTheFirstReplayBlock` (new) |
| A replica reads its committed state while a replay stalls in `NO_QUORUM`. | `ReplayCaseTest.readsOnlyTheCheckpointWhileAReplayIsStalled` (new) |
| A stale read has a wrong height beyond the bound for finality. | `DisplacedCheckpointReadTest` (new) |
| The buffers of a link on UDP do not count toward the bound. | `PeerTransportTest.closesOnlyTheUdpPeerWithTheLargestBacklogWhenTheBuffersAreFull` (new) |
| No sequence file moves to the archive. | Six tests of `ObjectArchiveTest` |
| The replay skips every tenth applied entry, and reads are not stale during it. | `PromiseCheckerTest.passesTheRealRunAndWritesItsFiles`, with violations for each |
| The final feed drops the payee's reversal. | `FeedReversalTest`. `PromiseCheckerTest` **misses it**: the check allows a reversal 10 s, and its load ends 3 s after the sides meet. It finds it with 45 s of load instead of 24 s. |

**Not covered.** The first test is of the ledger, without the replica's fetch. The two read tests call the replica, not the gateway API. The UDP test fills the send buffers, since only a faulty sender ignores a pause.
