# First use

Each of the three jobs was done from the README and `docs/`, without prior knowledge of the code. Sources were
opened only after a step had failed or misled. Everything ran on 4 shared cores of a machine with a load average of
90 to 190, so the times are upper bounds.

## What was tried

| Job | Steps | Result |
|---|---|---|
| Ceremony | Four banks: keys, member files, genesis, signatures, merge, `node init`, `node start` | All `ACTIVE`. |
| Gateway engineer | Add a gateway, open 50 accounts, open a funding account by proposal, transfer, verify the receipt, read with a proof, statement | All worked. Another bank's account is refused. |
| | A CSV file of 3 rows, twice | 1 applied and 2 rejected; the second time all 3 are `repeated`. |
| | A CSV file of 20,000 rows, twice | 21.1 s, then 10.4 s (one run each, JVM start included). The proven balance fell once. |
| Operator | `scenarios/drill.json`: status, console, evidence export and a backup during `CONFLICT` | The banner named the two awaited banks. Writes resumed after they were started. |
| | On the four banks: remove one's data and signer directories, restore a backup, rejoin | `start` refused until then; afterwards the replica signed again. |
| Auditor | Export from a stopped node, verify the bundle, `backup verify`, `log verify` | 82 kept, 60 replayed, 3 reverted, as on the console. Each bank's CSV sums to its net change. |
| | Evidence and a reversal proof, each with a changed signature, signed field or culprit list | Both verifiers accept the 2 originals and reject all 6 copies. |
| | The bundle with a changed signature or count, and a recomputed checksum | Both rejected. |

Not tried: ISO 20022 files, committee changes, waivers, and the second verifier's browser page.

## Obstacles

| Found | Change |
|---|---|
| During the fork, `status` said that two certificates conflict, and `incident list` gave the cause `MISBEHAVIOR`. | An undecided incident with proofs against more keys than the fault bound is a `FORK`. |
| With 3 of 4 seats running, no transfer became final for 80 s, under a banner that said "Next action: None". | The reason says so, and the next action names the unreachable banks. |
| A gateway's `lastError` stayed at `NO_QUORUM` for 90 s while its replica was in `CONFLICT`. | It follows every state that is not writable. |
| `status --all` began each unreachable row with "none of 1 replicas gave a valid answer". | A request to one replica reports only the cause. |
| `node init` and `node rejoin` printed the JVM's incubator warning. | They no longer load that module. |
| The audit's first step, `zinnia verify genesis.json`, exits with 0 for a genesis that no bank approved. | The guide uses `genesis verify`, which exits with 1. |
| The guide ran `incident list` on a stopped node, where only `export` works. | It says so, and how ids are numbered. |
| The guide did not say where a reversal proof comes from, or how to run the second verifier. | Added. |
| The bundle's list of banks that certified the displaced blocks includes honest ones, and reads like a finding. | Explained. |
| `gateway add` used a key file that no step had created, and nothing said how to fund an account or to rehearse on one machine. | Added. |
| During `CONFLICT` one replica showed the heights 204 and 39 in two commands, and view 1 after votes in view 13. | Both are documented. |
| No example scenario kept a small cluster in `CONFLICT` long enough to look at it. | `scenarios/drill.json`. |

## Not fixed

- No `zinnia` command writes a reversal proof, and `incident list` does not read a backup.
- With the four cores saturated, `status --all` showed two running replicas as `UNREACHABLE` after its 5 s timeout. `member list` failed
  once at that time, and named only the first failure, that of a stopped replica.
- The timeline listed `DECIDED` before `ROLLED_BACK`, with a time 0.2 s later.
- After a restart of all replicas, one commit latency included the downtime and flattened that plot. Its axis cuts off labels of six digits.

## From the release archive

A second reading installed the archive outside the checkout and used it from the docs: four banks, one with all keys in SoftHSM; gateway limits; every consortium decision; statements; the drill;
the examples; an outside Maven project on Java 21 (36 jars); and Prometheus with every query of the dashboard and the alerts. camt.053, camt.054, pacs.002 and the example messages passed their
schemas. The container, the systemd unit, ARM64 and Grafana itself were not run.

| Found | Change |
|---|---|
| A statement did not say that its balances trust one replica. | Every format names the replica and the checkpoint. |
| The drill left no gateway keys, so the runbook's first step after it was impossible. | Every test cluster has `keys/`. |
| The timeline said "Displaced blocks to replay: 0" of 107. The count is of the speculative state. | The line has no count; the diagram has it. |
| An excluded replica showed a finished incident as "not decided yet". | The state is `UNKNOWN`, with the cause. |
| The single-stream connection's name was not in the certificate, and it sent no `GOAWAY`. | grpcio, grpc-js and grpcurl now work. Compression is refused, because it would run on the intake thread. |
| `genesis create` of 800,000 rows exhausted 1 GB. Each field name was a new string, and the JSON was held as a tree, a string and bytes. | Lists are converted while they are written, and names are cached. Reading still builds a tree. |
| `status --all` failed for every bank once one had been added without a seat. | That bank's row says `NO_SEAT`. |
| The first `status --all` after a committee change asked the old committee. | It asks again once a replica reports a newer epoch. |
| A deadline with the offset `+0100` was refused. | Accepted. |

**Small heaps.** Four replicas with 4,000 gateways and 100,000 accounts got 100,000 transfers a second. With 256 MB and 8 s of that, all 799,182 were saved; up to 202 MB remained after a full
collection. With 160 MB and 5 s, three replicas died. Each was one run. Scaling every buffer with the heap would help only machines that are far too small for a bank, so `node start` refuses less than 256 MB.
A first attempt through `zinnia-testbed run` died at once and meant nothing: the testbed's own `-Xmn` exceeded the smaller heap.

**File variants.** About 350 variants of the payment CSV, the three messages, the three tables, `node.toml` and a scenario gave no misread and no crash. An ignored `comment` column in payment files was
rejected as an idea: after `amount`, it would turn a typed `1,250.50` into a payment of 1.
