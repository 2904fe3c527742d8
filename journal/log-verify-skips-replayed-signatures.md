# `log verify` checked no signature of a replayed transfer

**Found by** an independent test of the auditor's tools.

**How it showed.** The verdict was an unqualified `VALID` for a backup that lacked the signatures of its replayed transfers, and for one in which such a signature was overwritten.

**Cause.** A replay block has no signatures. They are in the displaced blocks, which the replay read without any check.

**Fix.** At each fork height, `DisplacedBranchVerifier` checks and executes the displaced branches like committed blocks, and undoes them. Comparing their hashes alone would have left the signatures to the branch's certificate. Displaced blocks without signatures count in `content_only_block_count`.

**Cost.** The command reads each displaced block twice more, and checks its signatures.

**Test.** `ContentTransferTest.checksTheSignaturesOfReplayedEntriesInTheirDisplacedBlocks`.
