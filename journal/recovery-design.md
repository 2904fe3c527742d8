# Why recovery differs from the published work

**Problem.** With 14 of 31 malicious, two branches each gather 21 signatures. The log must name the
culprits, choose one history and keep the other branch's transfers, on links of 20 to 300 ms, without
ever blaming a slow bank.

Only the abstracts of the first two papers below, and the first one's prototype, were available.

| Work | What it offers | Why it was not followed as published |
|---|---|---|
| Gong, Camilo, Nayak, Lewis-Pye, Kate, "Recover from Excessive Faults in Partially-Synchronous BFT SMR" | Repairs chained HotStuff by exclusion and keeping one branch. | The prototype picks the branch with the smaller digest, which a leader can grind and a late hidden branch can overturn. It builds no proofs and drops the other branch's transactions. Its quorum of `2f + 1` is 13 at n = 20, where 14 is needed. |
| Lewis-Pye, Roughgarden, "Beyond Optimal Fault Tolerance" | One recovery below 5/9 faulty, with bounded rollback. | It assumes a delay bound around the attack. Here checkpoints of 25 signatures bound the rollback instead. |
| Ranchal-Pedrosa, Gramoli, "ZLB" | Exclusion consensus in a shrinking committee; merges branches. | Double spends are paid from deposits, which the banks do not post. One fixed threshold (signers plus proven culprits reach 25) replaces the shrinking set, so replicas need not agree on the culprits first. |
| Sheng, Wang, Nayak, Kannan, Viswanath, "BFT Protocol Forensics" | Votes must sign the rank of their justification. | Adopted. |
| Jolteon, DiemBFT v4 | A timeout certificate unlocks a replica. | An honest replica then signs a lock violation. The lock here never falls; the price is a grace period after a failed view. |

## Choices made while building it

**The payload carries the outcomes.** The first sketch had only the results root in the header. A
replica on the winning side then could not learn a displaced entry's original outcome without executing
the other branch, and a catching-up replica could not know which entries were skipped for a bad signature
without checking all of them. One byte for each entry under the block hash solves both, and makes undo a
function of the log.

**Replay blocks carry their entries, but nobody sends them.** Referring to displaced blocks would have
made every later reader of the log need the archive. Sending the entries again would have put the whole
displaced branch through the leader's links. Each voter derives the batches from its own queue and
compares digests.

**No checkpoint during a replay.** A snapshot taken then would have to contain the queue, and a replica
starting from it would need the displaced blocks first. Replay blocks hold 32,768 entries, so even a
ten-minute fork at peak is a few hundred blocks.

**The decision states its result.** The winner is a function of block ancestry, which a client does not
have. Voters recompute it, so the certificate vouches for it and a client needs only the record.

**Admin keys for governance change at epoch boundaries.** A rotation is a log entry, and replicas on two
branches can disagree about it exactly when a governance document is needed. A chain of rotation signatures in each document
was rejected, because a stolen old key could present a shorter chain. The decision lists the keys instead.

**One commit certificate is kept, not one for each block.** The newest certificate and a history path
prove any earlier block, and extraction needs only the justify certificates.

**Acknowledgements only for late batches.** Acknowledging every batch would be 31 x 30 x 100 more
messages a second at each replica's batch rate, or a piggybacked sequence number that a lying origin can equivocate on. A batch that is
ordered within a second needs none.

**A bounded report.** A report cites at most 64 branches so that a malicious one is cheap to refuse. An
honest replica that abandons more than 63 commit-voted blocks in one epoch, each with a changed outcome,
forgets the oldest. A receipt for that block is then handled like any late receipt.

This does weaken the guarantee for 11 to 14 liars. With control of the network they can let seven honest replicas commit-vote a block,
withhold its certificate, continue with the other ten, and repeat that 63 times with entries that never enter the log. This is an
argument, not a run. No repair was found that keeps a report bounded:

| Option | Why not |
|---|---|
| Evict the newest, or first the blocks whose numbers are all consumed | The attacker chooses the order and the entries. |
| Stop commit-voting when the list is full | Ten liars can also make replicas abandon blocks, so they could stop writes for good. |
| Freeze the epoch when the list is full | Ten liars could force an epoch change, and then block it by silence. |
| A larger limit | Only raises the number of views. One decision holds all reports in one 16 MiB message. |

The [protocol page](../docs/protocol.md#the-limit-on-abandoned-blocks) has the rule that [replaced the eviction](defects-abandoned-blocks.md#a-saved-transfer-behind-63-abandoned-blocks).

## The replay timed itself out

The first 60 s fork at peak took 21.7 s to recover, 12 of them in a replay of 33 blocks that needs under 3 s of CPU. Replicas on the
losing side were still rolling back when the proposals arrived. They then validated the whole queue in one step, and their votes left only at
its end, after the 2 s timeout. Two views failed, and each undid and repeated the work. A voter now validates 16,384 entries for each step. The next run recovered in 18.5 s.

## How abandoned blocks are kept

The manual summarizes these rules of 0.4.0.

A report cites the lock and at most 63 abandoned blocks.
Each seat gossips their certificates, and every replica stores them and the blocks. After connecting, a replica asks each seat what it has stored for all seats, so a new disk gets the blocks of a seat that is down.
A seat also signs the list of these blocks, so a faulty relay cannot crowd them out with others.
A seat that stops right after a commit vote has not cited that block yet. So each seat also names the abandoned blocks that it has validated, and those that `f + 1` seats name, up to the highest 256. Every replica stores those too.
Above 31 a replica also drops each block whose entries all have an id that the log has used, or are on the lock's branch with the same outcome.

The list stays full only if its blocks have entries that never execute, such as late transfers. Faulty replicas can bring that about if they also control the delays for 64 views.
A replica with 63 commit-votes a block only once a block of that view is prepared whose justify rank has reached it. By rule 3, `q` seats are then bound to it,
so it is not abandoned while at most `f` are faulty. A commit that needs this vote takes one more block and one more round.
