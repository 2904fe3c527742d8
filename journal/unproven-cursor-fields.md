# A feed trusted two fields of a replica's cursor

**Found by** an independent test of the feed, with one lying replica.

| Field | Symptom | Fix |
|---|---|---|
| `final_height`, given as 0 | After an epoch change the replica repeated final events without `mayRepeat`, which only a rewind below that height set. | A rewind below the last block with events sets it, unless a reversal has withdrawn that block. Then the decision's lowest fork height is the bound. |
| `segments`, filled to the limit of 2,048 | Each honest replica added the real segment, and the client refused that as too many, for good. | The client keeps the segments that decisions list, and the last 128 others. A cursor has several positions, and must fit in 64 KiB. |

**Cost.** `mayRepeat` can be set without a repeat: after a restart in the middle of a withdrawal, or on a branch that the recovery missed.

**Tests.** `EventFeedTest.marksTheRepeatsOfAReplicaThatUnderstatedTheFinalHeight` and `continuesAfterAReplicaHasFilledTheCursorWithInventedSegments`.
