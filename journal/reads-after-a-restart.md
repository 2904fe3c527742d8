# Reads just after a restart or a partition

**Found by** an independent test of the core. For about 130 ms after each restart, a replica was `ACTIVE` and gave a balance without a final transfer, and without a stale mark.

**Cause.** It counted as caught up with 64 known blocks missing, which suffices for voting, and after a partition with 256.

**Fix.** When it leaves `SYNCING` or `NO_QUORUM`, the replica notes the height of its highest commit certificate, and reports `SYNCING` until it has committed that block. The rules for signing are unchanged.

**Failed attempt.** That alone did not cover a partition, because peers are reachable before their certificates arrive. So `NO_QUORUM` now lasts until the replica sees a new commit certificate.
A replica that was paused or cut off too briefly to notice still answers from its own state: no read asks a quorum.

**Rejected.** Requiring that no block remains. Under load a far replica is nearly always one block behind.

**Cost.** Reads and submissions at that replica begin later, by the time that those blocks take, and after a loss of the quorum by one block.

**Test.** `CatchUpReadTest`.
