# A restart dropped the downloads of cited blocks

**Found by** a review of [the stored citations](abandoned-blocks-of-a-stopped-seat.md), and shown in the simulator.

**How it showed.** A replica with a new disk stored a citation and restarted before it had the block. While no peer named the block again, it did not fetch it, and its status counted none, so the runbook's wait ended too early.

**Cause.** The citations are durable, but the download queues were filled only from messages and the seat's own signer state.

**Fix.** `AbandonedBlockFetcher` queues the stored citations before its first poll.

**Cost.** One check of at most 64 blocks for each seat after a start.

**Test.** `AbandonedBlockTest.countsAndFetchesTheBlockOfAStoredCitationAfterARestart`.
