# A feed repeated a reversal under another branch tip

**Found by** an independent test of what a bank is told after a fork.

**How it showed.** A recovery missed a branch. A replica first got the branch's start, and the feed delivered a reversal under that tip. When the rest arrived, a reopened feed delivered the same reversal under the longer tip, without `mayRepeat`.

**Cause.** A cursor records progress by a branch's tip. The listing omits a certificate that an earlier one covers, and the reader took progress only from listed branches that contain the tip. Two branches with common ancestors repeated them too if their order changed.

**Fix.** For each new listing, a branch inherits the positions of its ancestors, and those of the epoch's other branches up to their last common block. A feed with openings inherits none, because it needs the openings under each certificate.
A replica that holds only the start cannot know that the cursor's longer tip descends from it. So the library sets `mayRepeat` if the cursor has passed the reversal's height under another tip, unless the decisions list both tips.

**Rejected.** Refusing a cursor with an unknown tip: if no replica holds that branch any more, the reversals of the others would never be delivered.

**Cost.** With a missed branch, `mayRepeat` can be set for the first delivery of another branch's reversals at the same heights.

**Tests.** `OverlappingBranchFeedTest` and `EventFeedTest.marksAReversalThatAnotherBranchOfTheCursorCanContain`.
