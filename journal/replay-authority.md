# Whose keys a replay uses, and what a block may cost

Version 0.1.0 checked every displaced entry against the winner's keys. Attackers can copy any signed entry between branches, so one copied key rotation voided
the revocation that preceded it, and one copied revocation reverted the gateway's earlier payments. Ledger tests of three entries showed both.

## Authority

| Option | Result |
|---|---|
| The winner's keys | The faults above. |
| The branch's own keys | One faulty leader can hide a prepared block of a key that is revoked later, and 11 can hide a commit certificate while the revocation becomes final. |
| The branch's own keys if it is commit-certified, except for attested changes | Chosen. `LedgerPropertyTest` compares it with a separate model, under both rule versions. |

The replay must know whether a revocation is above the attested block.

| Source | Result |
|---|---|
| A revocation height in the state | Changes the state root and the snapshot format. |
| A height kept in memory | Lost with a snapshot, so replicas could disagree beyond the fault bounds. |
| The winner's blocks above the attested one | Chosen. They are read only if a displaced transfer's gateway is revoked, which is rare. |

Each signer's key comes from the branch's applied registrations and rotations, collected in the scan that the repayment rule already makes. The replay verifies no signature.

With admin traffic added, 3 of the first 2,296 random runs failed `SAVED_TRANSFER_IS_FOUND`. All three were the stated limit: the only commit certificate was withheld,
and the winner had rotated the admin key. The invariant now exempts exactly that case, whose reversal must still have a proof.

## Old abandoned blocks

The repayment rule needs the winner's result under each number that a displaced block rejected, and scanned the winner from the fork. One report that cites a block from the start of the
epoch made that the whole epoch. Ignoring the winner below the attested block would have bounded it too, but would let a gateway pay twice after a withheld certificate. The replay now uses the store's entry index
if there are fewer numbers than blocks. The result is the same, so no rule changed. A replica that has not backfilled that far still waits for its backfill.

## Costly entries

| Input of one bank | Before | Now |
|---|---|---|
| Numbers that open and close the lowest gap | Shifted an array of up to 65,536 intervals | A tree. Consecutive numbers still take constant time. |
| Rotations with 4,096 earlier keys | A linear search | A tree |
| Approvals or gateway ids with equal hash codes | Linear probes | Hash tables with tree bins |
| Invalid keys | 256 curve checks in every block | One |
| 8,192 gateways | Took every precomputed table | 64 reserved for each bank, and at most half of the free ones |
| One account in each page | Over 6 KiB each | Under 2 KiB allocated, by test; full arrays from the 65th account |
| Entries right after a key change | Verified one by one on the executing thread | In the background, before the block executes |

[The second reading](governance-review.md) has the options for the last row.
