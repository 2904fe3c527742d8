# Why did signatures take 154 s to return?

[One run](growth-runs.md#which-phase-takes-a-transfers-time-and-at-which-rate-do-groups-break) of four replicas, two of them silent after a fork, needed 154 s for the signatures of a million entries. Its scenario and logs were not kept. We could not repeat it, and changed nothing.

Both runs used `fork-small.json` with a higher rate and a longer fork, on four shared cores of one machine.

| Transfers a second | Fork | Load after the heal | Writes resumed | Signatures complete |
|---|---|---|---|---|
| 8,000 | 50 s | 5 s | 14.2 s | 47.8 s |
| 12,000 | 60 s | 69 s | 10.4 s | 43.1 s |

The backfill waits on purpose for twice the recovery's duration, at most 30 s. So the transfer itself took about 8 and 13 s.

A third run, of release 0.5.0 on five cores of an overloaded machine, had 12,000 ungrouped transfers a second, a fork of 80 s, and 69 s of load after it. Writes resumed after 12.1 s, and the signatures were complete after 61.0 s. That release waits for three times the recovery's duration, so about 14 s remain for the transfer.

**Wrong guess, by reading:** the first pass waits for the excluded voters. Proven replicas are quarantined, and `SourceSelector` never asks those.

**A lead, by reading only.** `UplinkLimit` lowers the rate of requested data to 512 KiB/s while half of the seats' links have a queue. With two seats left, one link suffices, and a busy host can look like a queue. At that rate, the whole blocks of half a million ungrouped entries take about two minutes.
