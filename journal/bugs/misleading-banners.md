# Three banners and the testbed's headline misled

**Found by** an independent test of the console in a browser.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A healthy cluster blamed its leader for 10 s after a start or a recovery. | One long wait set the status for a view's duration. | Long waits must recur for nine timeout units, and the status clears nine units after the last. | `LeaderChangeTest.namesNoSlowLeaderAfterAShortDelay` |
| The leader's own console said "ask that bank". | One text for all | It names this replica. | `LeaderChangeTest.namesASlowLeaderWhileTheBackoffIsRaised` |
| A conflict's advice was to stop replicas that were down. | One text for all | If all candidates are unreachable, it says to propose fresh seats and keep the old replicas stopped. | `LostBranchTest` |
| The old machine of a readmitted bank advised a readmission, and called readmitted banks excluded. | An excluded replica gets no later epoch. | Both texts say that it cannot know. | `console.test.ts`, for the members |
| `report.html` said that writes were down for 2.3 s, while one side of a fork refused them for 38 s. A failed run had no reason at the top. | The figure covers outages of all replicas together. | The headline begins with the slowest transfer's wait, under the first violation of each promise. | `HtmlReportTest` |

**Wrong guess.** The first fix named a leader only after long waits for a whole view. Two tests require that within 5 and 7 s.

**Cost.** A slow leader is named a few seconds later.
