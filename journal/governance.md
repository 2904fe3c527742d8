# Governance: ceremony, proposals and the way back to a full committee

The protocol fixed what a committee change and a waiver are. Open were how banks make them without
sharing keys, and how a tool keeps them from stopping the chain: a submitted change freezes the
epoch and cannot be withdrawn.

## Decisions

| Question | Options | Choice and reason |
|---|---|---|
| Who signs readiness? | The command, from the key file. The running node. | The node. A command cannot tell whether the node was restarted with the new key; if more than `f` were not, the next epoch would have no quorum. The node also refuses "continued" without the seat's present key, and "fresh" with a used transport key, because the limit on fresh seats depends on those marks. |
| How does an offline admin key approve a funding account? | Each bank submits online with an access token. A relay for signed entries. | The relay, in `SubmitGovernance`. The entry's signature stands in for the token. Gateway and account commands use it too: they need no journal, because a repeated admin operation is rejected, and a rotation cannot invalidate its own session. |
| Which sequence number does that entry get? | Typed by the signer. Random. A hash of the terms. | The hash: no state, and a proposal that is made again in a later epoch repeats the same entries. Online commands use the next unused number, because each isolated number takes one of 65,536 intervals. |
| Where does a hardware module plug in? | A configuration key and an option on every command. A key file that holds a URI. | The key file. No caller changed, and the files that must stay beside a key (journal, waiver record, signer-state marker) still have a path. |
| Amounts in the accounts table | Decimals in major units. Integers in minor units. | Minor units, with the unit in the column name. `1.000` is one dinar or a thousand euros, and the genesis cannot be corrected. |
| Account ids in tables | `bank:index`. A BIC and an index. | BIC and index. A spreadsheet reads `0:7` as a time, and a shell orders `bank10` before `bank2`. |
| Signature files | A detached format. Signed copies of the proposal. | Copies: one format, and each shows what was signed. |
| A waiver below the quorum | Leave it to the replicas, which ignore it. Refuse to sign. | Refuse. It would use up the epoch's only waiver. The file carries the proofs so that an offline signer can count. |

The check before a freeze counts a seat only if it answers, says that it signs, and is not reported
unreachable by most other seats. The last condition exists because a replica can answer gateways and
stay silent toward its peers, which is what the testbed's `silent` mode does.

## What the tests found

In the simulator, the first scripts (readmission of 14, 14 fresh seats, 15 continued seats with 10
faulty, 11 proven keys re-keyed in the closing epoch, retirement, a superseded change, a power loss
during a change, a rotated admin key, and waivers with and without a partition) passed 30 seeds
each. Their two failures were in the test code: the monitor took a predecessor's signature in a
relayed certificate for the new machine's own, and one script signed readiness on a replica that had
just restarted into an earlier epoch.

The first run of the real commands with four banks found a product bug that those scripts missed.
With one of four replicas down, blocks commit but no checkpoint is certified. A new observer then
never got the last certified checkpoint: it hashed only the newest of the checkpoint blocks that it
caught up with. It could not state its readiness, and would have had no state for stale reads. The
same happens with 7 to 10 of 31 down. The scripts had missed it because their observers joined while
checkpoints advanced or while nothing committed. The certified block now keeps its snapshot, and a
simulator test fails on 3 of 3 seeds without that.

The saved-file variants of the accounts and gateways tables (68 and 47) and of member, genesis,
proposal and key files gave no misread and no crash. One changed the result without a message: a table
with only its header made a genesis without accounts. It is now an error. Semicolons need `--delimiter`,
and an unknown column stays an error, because it can be a misspelled credit limit.

A genesis of 500,000 accounts with different balances is 82 MB of JSON, and one of 1,000,000 would be
164 MB, above the 128 MiB limit of a document. The command refuses it and says so.

## Pauses on real processes

31 replicas and 14 new machines, the reference WAN, 1,000 gateways and 2,000 transfers a second, on one
32-core virtual machine whose load average was 63 to 160 from other work. The pause runs from the first
honest replica's freeze to the first receipt of the next epoch.

| Run | Pause | Verdict |
|---|---|---|
| `replace-silent.json` | 4.2 s | Passed. Writes stopped for 22.2 s in all, including the start and catch-up of the new machines. |
| `readmit.json` with a fork of 10 s | 1.9 s | Passed, with only 621 displaced transfers. |
| The same again | 1.7 s | Failed `attacks_happened`; no promise was broken. The fork stalled for most of its 10 s, so no gateway held conflicting receipts. |
| `readmit.json` with a fork of 30 s, as in `fork.json` | 1.6 s | Passed, with 21,070 kept, 9,258 replayed and 268 reverted. |

Why the replacement takes longer than a readmission was not measured. It ran once, and resumed into a
backlog of 42,000 transfers on replicas whose JVMs had started about 10 s earlier.

In a 7-replica run at a load average of 142, `proposal submit` refused because two new machines did not
pass its check, probably by missing the 5 s timeout. The message now tells a missing answer from a lagging
replica, and the scenarios repeat a command after exit code 3, as an operator would.
