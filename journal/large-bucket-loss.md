# After a bucket lost over 256 MiB, the scrub and the moves waited for each other

**Found by** an independent test of [moves after a bucket's loss](moves-after-bucket-loss.md), with 366 MB of lost objects. The first scrub fetched 256 MiB and later ones nothing. Backups and moves kept failing.

**Cause.** Blocks of an unavailable archive are fetched within a budget of 256 MiB. Only a move renewed it, and a move needed every lost segment repaired. One block that no peer supplied also prevented each renewal.

**Fix.**
- Moves continue once the oldest or the newest moved segment is repaired.
- The check of a lost segment requests all of its blocks, so the budget completes the oldest segment first.
- A scrub starts by renewing an exhausted budget, if `BUCKET` names the store and the store accepts and supplies a small file. Otherwise it reports the reason.
- A renewal counts the pending blocks instead of waiting for them.

A peer's read renews nothing. Neither does a scrub during an outage, with a wrong `archive_url` or with credentials that cannot read.

**Rejected.** Exempting lost ranges from the budget: a wrong address makes every range appear lost. Permitting moves before any repair: a store that has lost the log would get further segments before an operator has acted.

**Cost.** A large loss needs up to one scrub for each 256 MiB. Each scrub requests a lost block from the store twice. While checkpoints are stalled nothing moves, so each scrub adds up to 256 MiB to the data disk.

**Test.** `LargeBucketLossTest`.
