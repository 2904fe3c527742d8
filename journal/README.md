# Journal

Why Zinnia is built as it is: each decision with its problem, the options, their figures and the wrong guesses. An entry describes the code at the time of writing, so its class and test names can be outdated. [The manual](../README.md) describes the present.

Start with [the recovery's design](recovery-design.md), [the leader rules](leader-rules.md) and [why paying once in the client failed](paying-once-in-the-client.md).

## Decisions

### Consensus

| Entry | Decision | Status |
|---|---|---|
| [Leader rules](leader-rules.md) | A leader stays until it misses the deadline of a batch that a quorum has acknowledged. | Holds |
| [Leader pipelining](leader-pipelining.md) | A leader proposes without waiting for certificates, in views of 5 s. | Pipelining holds; the leader now stays |
| [View duration](view-duration.md) | A view's length depends on its leader's speed. | Replaced by the leader rules |
| [Intervals](intervals.md) | Batches every 40 ms and blocks every 60 ms, to save CPU. | The block interval is now 50 ms |
| [Block finality](block-finality.md) | Two more rounds, without a state root, make every block final. | Holds |
| [Block time](block-time.md) | Leaders use the `f + 1`-th earliest clock, and voters allow the `f + 1`-th latest. | Holds |
| [Overload](overload.md) | An origin's window follows the time to a quorum's acknowledgements. | Holds |
| [Heavy origins](heavy-origins.md) | Origins far above the median share one rate of acknowledgements. | Holds for junk |
| [Origin throughput](origin-throughput.md) | An origin's limits grow with the entries that it executes. Batches store shared bytes once. | Holds |
| [Overloaded uplinks](link-overload.md) | An origin stays just below its uplink's rate, and a late batch is fetched from one holder. | Holds |
| [Limits of a drain](drain-limits.md) | Blocks are paced by their fill time, and a slow quorum extends the leader's deadline. | The extension is [removed](bugs/slow-reports-extended-a-faulty-leader.md) |

### Recovery and governance

| Entry | Decision | Status |
|---|---|---|
| [Recovery design](recovery-design.md) | Signers and proven culprits together close an epoch, and the displaced branch is replayed. | Holds, but a report no longer evicts a block |
| [Content transfer](recovery-overlap.md) | A recovery fetches blocks without signatures, and prepares the replay before the decision. | Holds |
| [Backlog](backlog.md) | Replicas hold new entries during a replay, and serve gateways in turn. | Holds |
| [Closing rules](closing-rules.md) | A proof voids a change to continued seats, and a decision limits the reports under fresh keys. | Holds |
| [Fresh seats and rotations](fresh-seats-across-quorums.md) | Each admin key limits the fresh seats that it signs, and a new key proves possession. | Holds |
| [Lost report](lost-report.md) | A replica reports only after a sufficient set has frozen. | Holds |
| [Closed epochs](closed-epochs.md) | A replica believes a closed epoch's checkpoint only if it has computed it or a quorum names it. | Holds |
| [Replay authority](replay-authority.md) | A commit-certified branch is replayed under its own keys, except for attested changes. | Holds |
| [Replay of honest transfers](replay-of-honest-transfers.md) | With more than `f` proven seats, every branch counts as commit-certified. With fewer, no fix is possible. | Holds |
| [Culprit under a new key](culprit-under-a-new-key.md) | A late proof against a retired key unseats nobody. | Holds |
| [Governance](governance.md) | The running node signs its readiness, and replicas relay offline admin signatures. | Holds |
| [Staged upgrades](staged-upgrades.md) | An admin quorum's document makes every node restart into a warm process of the next release. | Holds, except how the seats agree |
| [Ordering an upgrade](ordering-upgrades.md) | Seats agree on an approval by reliable broadcast, whose first round excludes a committee change. | Holds |
| [Recovery pipeline](recovery-pipeline.md) | Other threads add the winner's keys and derive the replay. | Holds |

### Paying once

| Entry | Decision | Status |
|---|---|---|
| [Paying once in the client](paying-once-in-the-client.md) | Journals, claims, aborts and reservations tied orders to sequence numbers. | Failed; replaced in 0.4.0 by payment ids |
| [Importing old keys](journal-import.md) | The import sends nothing until the given journals explain every order in the log. | Holds |
| [Payment id rules](payment-id-rules.md) | The ledger executes each id, and pays each reference, once within a retention. | Holds |
| [Creation times](order-creation-times.md) | A group signs its orders' minute, and no mark of the horizon falls with block time. | Holds |
| [Payment index](payment-index.md) | Each replica derives the index: three levels of runs, with Bloom filters: a shared one for the small runs, interleaved ones for the large. | Holds |
| [The index after crashes and over time](index-crashes-and-growth.md) | Tests of deferred writes under power losses, and of what grows. | Holds |
| [Latency after payment ids](payment-id-latency.md) | The index reuses the arrays of its saved tables, which had caused full collections. | Holds |
| [Run digests](run-digest-needs-a-quorum.md) | A replica takes a run of the index only if a quorum of other seats name it. | Holds |
| [Key table and replay lookups](key-table-and-replay-lookups.md) | A replica keeps the keys of all uncommitted blocks, and workers look replay blocks up. | Holds |
| [Payment ids in consensus](payment-ids-in-consensus.md) | Lookups run with the signature checks, and a replica without its index follows the others. | Holds |
| [Groups at the origin](groups-at-the-origin.md) | One thread checks a signed group and looks up its ids before the core gets it. | Now [several threads](gateway-capacity.md), and a group can keep a few repeats |
| [Reversals after the retention](reversals-after-the-retention.md) | The first result above the fork decides a displaced id's disposition. | Holds |
| [Order table](order-table.md) | An order is created, and an event booked, in the bank's own database transaction. | Holds; since 0.4.0 it assigns no sequence number |
| [Payment files](payment-files.md) | Keys come from a message's identifiers, and `RJCT` needs a final receipt. | Holds; the ledger now refuses a repeated UETR |
| [Returns](returns.md) | The command checks a return's original, and the ledger its repeat. | Holds |

### Ledger and storage

| Entry | Decision | Status |
|---|---|---|
| [Ledger state](ledger-state.md) | Pages of 512 balances, written in place, and undone from the outcomes. | Holds |
| [State at scale](state-at-scale.md) | Execution prefetches in stages, and a large state saves only its changes between whole snapshots. | Holds |
| [Checkpoint bursts](checkpoint-bursts.md) | Pages share rows of 16 balances, and are hashed in slices. | Writes in place replaced the rows |
| [Ledger controls](ledger-controls.md) | Limits, suspensions and deadlines are log entries. New banks and key resets are committee changes. | Holds |
| [Storage layout](storage-layout.md) | An append-only log with `O_DIRECT`, and indexes on disk. | Holds |
| [Object store](object-store.md) | Old segments move to a bucket, and local digests verify each range. | Holds |
| [Unavailable data](unavailable-data.md) | A read distinguishes absent from unavailable data, and the store lists what needs repair. | Holds |
| [Older ledger rules](older-ledger-rules.md) | Stored blocks of versions 1 to 3 execute under the rules that they were made with. | Holds |
| [Format versions](format-versions.md) | A format gets a new version only where an old reader would misjudge it. | Describes 0.2.0; see [the formats](../docs/formats.md) |
| [Slow disks](slow-disks.md) | Background writes use the time that the log leaves, and votes follow block by block. | Holds |
| [Heap budget](heap-budget.md) | Weighted shares of what the state leaves. Balances beyond the budget go to mapped files. | Holds |
| [A conflict without a proof, after a rejoin](lost-branch-after-rejoin.md) | Beyond the fault bound, a lost branch of a higher view stops the recovery until the banks sign fresh seats and a waiver. | Holds |
| [Heap reserve](heap-reserve.md) | Soft references detect an exhausted heap, and the node pauses. | Holds |
| [A memory limit for the payment index](index-memory-limit.md) | Filters fold to fit a limit that comes from the machine, and a shortage costs disk reads. | Holds |

### Network and processor

| Entry | Decision | Status |
|---|---|---|
| [Datagram transport](datagram-transport.md) | Replicas send numbered UDP segments with parity, and fall back to TCP. | Holds |
| [Transport at high rates](transport-at-high-rates.md) | One pacer for all links, and a pause is not congestion. | Holds |
| [Fixed cost](fixed-cost.md) | Only batches and two votes cause packets. A slow leader declines. | Holds |
| [Wide-area transport](wide-area-transport.md) | TCP with BBR on lossy paths. | Replaced by datagrams |
| [Packet loss](packet-loss.md) | A voter asks its three nearest peers for a missing batch. | Holds; it now asks the nearest holders |
| [Bounds and timeouts](internal-bounds.md) | Every queue has a bound for each sender, and a stated behavior beyond it. | Holds |
| [Threading](threading.md) | One core loop, one flush for each iteration, and any failure is a crash. | Holds |
| [The core thread](core-thread.md) | Helpers share the results tree, and the log's writer encodes blocks. | Holds |
| [Catching up](catching-up.md) | A certified block needs no checks, a replica that is far behind gets no new batches, and holders serve with their spare uplink. | Holds |
| [Signature verifier](signature-verifier.md) | Tables for each gateway key, and vector instructions. | Holds |
| [JVM options](jvm-options.md) | Less inlining, and the Parallel collector, for replicas that share a machine. | Holds |
| [Start-up](start-up.md) | An ahead-of-time cache, and only the first compiler for short commands. | Holds |
| [Hardware keys](hardware-keys.md) | PKCS#11 through the foreign function API, and votes signed on the sync thread. | Holds |
| [Table entries](one-line-table-entries.md) | An entry of a signature table fits one cache line. | Holds |
| [Packets in a drain](packets-in-a-drain.md) | Parity covers more segments on a link with little loss. | Holds |

### Gateways and audit

| Entry | Decision | Status |
|---|---|---|
| [Gateway path](gateway-path.md) | Proofs are cached by header, calls carry a token, and a failover probes first. | Holds, except the journal and the lookups of displaced entries |
| [Gateway capacity](gateway-capacity.md) | A replica's limits are sized for 131,072 entries a second, and a few repeats stay in their group. | Holds |
| [Packed receipts](packed-receipts.md) | A stream's receipts share a multiproof, and a repeat reads one batch. | Holds |
| [Gateway placement](gateway-placement.md) | A replica with too many gateways redirects other banks' streams. | Holds |
| [Gateway spreading](gateway-spreading.md) | A busy client signs a group each 10 ms, and spreads the groups over replicas by their latency. | Holds |
| [The cost of a gateway](cost-of-a-gateway.md) | A busy uplink lowers a replica's capacity for gateways, and a client sends one request in each batch interval. | Holds |
| [Slow replicas and gateways](slow-replicas-and-gateways.md) | A gateway leaves a slow replica early, keeps its stream open, and resends within a budget. | Holds |
| [Gateway shares](gateway-shares.md) | A full pool evicts from its largest party. | Holds |
| [Event feed](event-feed.md) | The cursor holds its block's proof, and a keyed sum detects omissions. | Holds |
| [Feed confirmation](feed-confirmation.md) | The audit is separate from the choice of replica, and its progress is in the cursor. | Holds |
| [Confirming a reversal's disposition](reversal-confirmation.md) | An absent receipt needs the own replica or `f + 1` others before a feed delivers it. | Holds |
| [Omitted events and the order of execution](omitted-events-and-order.md) | Ending these two limits needs new features. | Holds |
| [An order's identity](order-identity.md) | One piece of code decides which entry is an order's, after its key is used again. | Holds |
| [Feeds at 300,000 a second](feed-throughput.md) | Serve the executed block under a multiproof, and move only to a replica that is ahead. | Holds |
| [HTTP gateway](http-gateway.md) | Only a settled result is 200. One Netty server bounds memory by connections and a budget. | Holds |
| [Files and relays at high rates](client-throughput.md) | Concurrent lookups, and one batch of statements for each transaction. | Holds |
| [Back office](back-office.md) | Changed payments come from reversal proofs, and statements are computed back from a checkpoint. | Holds |
| [Incident bundle](audit-bundle.md) | A bundle has both branches as whole blocks, and the verifier repeats the analysis. | Holds |
| [Omitted epoch records](omitted-epoch-records.md) | After epoch 8, documents and anchors have a hash of the records, which are loaded when a rule needs them. | Holds |
| [Documents of a closed epoch](closed-epoch-documents.md) | They get a verdict of their own, and no rejection. | Holds |
| [Second verifier](second-verifier.md) | A TypeScript verifier is written from the format document alone. | Holds |
| [Backlog order](backlog-order.md) | Backpressure replaces refusals, and older backlogs get more turns. | Holds |
| [Receipts after a fork](receipts-after-a-fork.md) | The successors of displaced receipts are verified behind new transfers. | Holds |
| [Feeds that catch up](feed-catch-up.md) | Compact batches, and a catch-up that uses only idle processors. | Holds |

### Code and tests

| Entry | Decision | Status |
|---|---|---|
| [Module layout](module-layout.md) | Packages without cycles, which a test enforces. | Holds; the client has packages too since 0.4.0 |
| [Simulator](simulator.md) | One adversary serves the seeded simulator and real processes. | Holds |
| [Client simulation](client-simulation.md) | The real library runs in the simulator. | Holds, without the journal |
| [Fork attack](fork-attack.md) | The malicious replicas agree on the shared view at a barrier. | Holds |
| [Testbed method](testbed-method.md) | Each process derives its faults from the scenario, and the checker reads only files. | Holds |
| [The testbed at scale](testbed-scale.md) | Striped, compressed records, a parallel checker, feeds as digests, and ZGC for load shards. | Holds |
| [Verifier tests](verifier-tests.md) | Surviving mutants must equal a list of equivalent ones. | Holds |

## Defects by root cause

The directory [bugs](bugs/) has one file for each bug that was found in release 0.4.0 or later. The files below have the earlier ones.

Each file starts with the cause and what prevents it. Its sections are the single defects, each with the fix as it was made.

| Root cause | Entries |
|---|---|
| [A report cited blocks that no replica had to keep](defects-abandoned-blocks.md) | 11 |
| [Block time was assumed never to fall](defects-block-time.md) | 5 |
| [Each report interpreted a recovery by itself](defects-changed-payments.md) | 8 |
| [A cursor did not record all that a feed had delivered](defects-feed-cursors.md) | 6 |
| [The host behaved differently from the tests](defects-host-environment.md) | 20 |
| [A command or a status inferred what it reported](defects-inferred-results.md) | 9 |
| [Evidence of a fork was dropped if it was incomplete](defects-missing-branches.md) | 12 |
| [A refusal did not say which entries it covered](defects-refusals.md) | 11 |
| [A restart or a repair lost state that the code relied on](defects-restarts.md) | 9 |
| [The keys of a closed epoch were still trusted](defects-retired-keys.md) | 11 |
| [A storage check did not read what its result covered](defects-scrub-and-backup.md) | 16 |
| [One caller could exhaust or block a shared resource](defects-shared-resources.md) | 12 |
| [An old state was presented as current](defects-stale-reads.md) | 17 |
| [A timeout or a choice of peer assumed a uniform network](defects-timeouts-and-links.md) | 17 |
| [A verified answer had a part that nothing proved](defects-unproven-claims.md) | 12 |

## Measurements

[Performance](../docs/performance.md) has the current figures.

| Entry | Subject |
|---|---|
| [Baseline](baseline.md) | The first commit that passed the scenarios |
| [Cost of version 5](cost-of-version-5.md) | Release 0.5.0 against 0.4.0 under steady load |
| [Relays without finality](relays-under-delayed-finality.md), [signature backfill](signature-backfill-runs.md) | Ten minutes with one of four replicas stopped, and two attempts to reproduce a slow backfill |
| [First version](first-version-figures.md) | All figures of 0.1.0 |
| [Earlier figures](earlier-figures.md) | The figures of 0.2.0 and 0.3.0, with forks and restarts |
| [Roofline](roofline.md) | A transfer's CPU time against its lower bound |
| [One machine](one-machine.md) | 31 replicas on 32 cores, and a regression in the cold start |
| [Runs on 31 machines](growth-runs.md) | What limited 300,000 transfers a second, run by run |
| [Headroom after a fault](headroom-runs.md) | Where the time of a drain goes, before and after release 0.5.0 |
| [Runs at the limits](limit-runs.md) | A thousand gateway processes, a rolling restart, a long fork on a large state, and 30 minutes |
| [Displaced receipts](displaced-receipts.md) | Gateways look their new receipts up by id, in one shared sweep |
| [Where the time goes](where-the-time-goes.md) | The phases of a transfer and of a recovery, beside their limits |
| [Wide-area bottlenecks](wide-area-bottlenecks.md) | The first runs on a real network |
| [Ten liars](ten-liars.md), [leader measurements](leader-measurements.md) | Stalls and latency under each attack |
| [Recovery speed](recovery-speed.md), [recovery CPU](recovery-cpu.md) | Where a recovery's time went |
| [Long forks](long-forks.md) | The roofline and the faults of forks of millions of payments |
| [Long history](long-history.md) | Start-up, lookups and forks on a large log |
| [Cost of the fixes](cost-of-correctness-fixes.md) | 0.3.0 against 0.2.0 |

## Reviews

| Entry | Subject |
|---|---|
| [Promise check](promise-check.md) | Recorded requests against each promise |
| [Test changes](test-changes.md) | Whether each test that changed after a failure is still as strict |
| [Restored test coverage](restored-test-coverage.md) | Planted bugs, and the tests that find them |
| [Consensus](consensus-review.md), [recovery](recovery-review.md), [governance](governance-review.md), [transport](transport-review.md) | Independent readings for attacks |
| [Libraries](library-review.md) | The code against its libraries' behavior and its own bounds |
| [Suspected stalls](suspected-stalls.md) | Four suspicions, tested in the simulator |
| [Limits that were defects](remaining-limits.md), [limits against the promises](limits-against-the-promises.md) | Which documented limits could be removed |
| [First use](first-use.md) | Three jobs done from the manual alone |
