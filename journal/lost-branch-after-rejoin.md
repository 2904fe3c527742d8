# A conflict without a proof, after a rejoin beyond the fault bound

**Found by** a test of the feed on real processes. Two of four seats fork the log. The only honest replica of one side loses its data and its signer state, and rejoins the other side. A feed then presents a commit certificate of the lost branch. In some runs all four replicas stayed in `CONFLICT`, with "no proof against a key yet". Both runs of this investigation stalled.

**Verdict.** This is a [documented limit](../docs/guarantees.md#fresh-seats-waivers-and-smaller-committees), and no product code changed. Two faulty seats and one lost signer state make three, and four seats find every saved transfer only up to two. The manual also says to give the bank a fresh seat, instead of a rejoin, if more than `f` others may be faulty.

## Cause

The lost side had passed several views by timeouts. In the run whose logs were read, it committed in view 35, and the wiped replica resumed signing in view 32 of the surviving chain.

1. The certificate names another block at a committed height, so every replica freezes.
2. Its rank is above the surviving chain's. The proof is then an earlier certificate of the lost branch, which only the wiped disk had.
3. Its three signers each find their own signature in a view that their signer state has not reached. `Rejoin` takes that for a second process with their key, and they stop signing. So one seat reports, and four are required.

Step 3 is right. A report of any of the three would cite a rank below its own commit vote, which is a lock violation. For the wiped replica, that would be a proof against an honest key. After a restart it discards its signer state, and cannot report either.

If the surviving chain has passed the certificate's view, its own blocks supply the proof, and the recovery is automatic. That is why the runs differ.

Within the bounds, the branch cannot vanish. With 31 seats, a certificate has 21 signers. At most 14 of them are faulty or have lost their signer state, so 7 report it.

## The remedy

After 10 s the status advises fresh seats for any two of banks 1, 2 and 3, and a waiver for seat 0 with the fresh ones. On real processes, with banks 2 and 3:

- Epoch 1 began 63 s after the first step, most of it for starting the commands. The change needed `--force`, as [the manual says](../docs/consortium.md#waivers).
- About 35 s later, the saved feeds had withdrawn the 14 events of the lost branch. Nobody was proven, so those reversals have no proof, and the culprits keep their seats.
- Finality waited for replica 1, whose status said `votes under this replica's key exist that it did not sign`. The runbook's remedy for that is a restart. After a restart of all four, every block became final.

## Wrong guesses

- *A regression.* The packages `evidence`, `recovery`, `rejoin` and `signer` have not changed since 638ed6e3, and the test below passes there too.
- *The proof needs the wiped replica's report.* The view does matter, but that report would cite only the surviving chain.

## What remains

- In `CONFLICT`, the status does not say why a replica is not signing, and first advises starting replicas that are running. The runbook now names this cause.
- If all four are restarted first, the three without signer state answer nobody, so replica 0 does not sign and all refuse reads. Its status then says that fresh seats and a waiver "suffice only once 1 more seats have reported". The same remedy still started epoch 1 on real processes, but the status no longer names it.
- The rejoined replica has signed commit votes below the views of its lost votes. The simulator's `HONEST_SIGNATURES_ARE_NOT_EVIDENCE` shows that these contradict its vote for the first block of the lost view. So a certificate of that block could prove it faulty, which is why such a rejoin is called unsafe.

**Test.** `LostBranchRejoinTest` has the automatic recovery, and the stall with its advice and remedy.
