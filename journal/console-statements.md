# The console and the testbed's report said what they did not know

**Found by** an independent test of the pages in Chromium.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| "Reads: Current" while reads were refused | The page guessed from the state | The status has `reads`, from the gateway API's own checks | `StatusCauseTest`, `console.test.ts` |
| "Writes resumed" in a run that ended with writes down | The sentence joined the longest stall with the first fork | `end_stall_s`, and the sentence names the first fork | `HtmlReportTest` |
| "Finality: p50 0 ms" | An empty histogram | "no transfer" | `HtmlReportTest` |
| On one side of a fork, no advice to hold funds | Unreachable banks took precedence | Both diagnoses give it | `BlockFinalityTest` |
| A conflict's duration restarted with the node | `since` is of the process | The banner adds the open incident's start | `console.test.ts` |
| "0.00 USD" for a payment within one bank | Only the net change was shown | The row has the amount | `console.test.ts` |
| "Stop the replicas of banks [2]", where another bank would do | One choice was printed as the only one | The advice lists all candidates | `LostBranchTest` |
| A link to an incident did not scroll | No `hashchange` at a load or a second click | The page scrolls on both | `console.test.ts` |
| A ZIP of proofs was "invalid" | It was parsed as JSON | No verdict, with the advice to unpack it | `page.test.ts` |
| A new machine gave its own first height as the resumption of writes | The wording | The event says that it is this replica's | `IncidentTest` |
