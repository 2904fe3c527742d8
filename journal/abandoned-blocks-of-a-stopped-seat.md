# Replaced disks still lost cited blocks

**Found by** an independent test of the core, of [the first fix](lost-abandoned-block.md).

**How it showed.** One of four seats cited abandoned blocks, and was down with a lost disk while the other disks were replaced in turn. The next committee change did not end.
With all seats up and 63 cited blocks, 35 were lost too.

**Cause.** Only the citing seat named its blocks, one in each status. A new disk fetched about one a second, and its status did not show that any was missing.

**Fix.** Each replica stores the certificates that each seat cites (`CitationStore`), and after connecting reads every seat's lists for all seats (`CitationExchange`).
It runs 16 downloads for each sender, and its status counts those that remain. A relayed certificate evicts none, and each sender has its own queue, so a faulty seat cannot displace the others' blocks.

**Rejected, by reasoning.** Gossip of the other seats' certificates in turn takes minutes for long lists, never ends, and does not say who cites a block, so it has no bound for each seat.
Holding a node in `SYNCING` until the downloads end would let a block that is lost everywhere stop its reads.

**Cost.** Two message types in protocol version 3, a request to each seat on each connection, and one document of a certificate for each citation.
An operator who replaces the next disk within seconds, while the status still counts blocks, can lose one.

**Test.** `AbandonedBlockTest.changesTheCommitteeAfterTheOtherDisksAreReplacedWhileTheCitingSeatIsDown`.
