# A timeout or a choice of peer assumed a uniform network

**Root cause.** Timeouts were fixed, and a request went to the nearest or the expected peer. A link that was slow or broken for one pair, or faulty neighbors, then caused the same failed attempt again.

**What prevents it.** `RequestTimeout` adapts, and late answers count. Requests, epoch changes and failovers each turn to other peers. A gateway between two faulty sites can still wait for three timeouts.

## A replica on a slow link discarded its downloads

**Found by** two independent tests of the core. At 200 kB/s from each peer a replica kept 13 of 60 MB of blocks. At 300 kB/s in all, a state of 8 MB never arrived.

**Cause.** Requests expired after a fixed time, and a late answer was dropped because its blocks were requested again. A state download was dropped whole after 6.3 s, and a failed attempt restarted at once.
**Fix.** `RequestTable` remembers expired requests, accepts their answers, and counts them against the window. `RequestTimeout` rises on a useful late answer, or on expiries at more than `f` seats. A state download starts with two requests, keeps chunks across manifests, and takes late ones. Its holder keeps the state while answers are queued. After a failed attempt, blocks get twice its time. New blocks now take 78% of the links, and the replica with the state is active after about 90 s.

**Options and wrong guesses.** Accepting any unrequested block would let a faulty peer shadow honest answers. A backoff on silence for headers delayed a catch-up after an outage (`LateReplicaTest`). With the timeout alone, the state still took over 150 s and 43 MB of traffic; it passed with fewer parallel requests, which also outlive a silent peer.

**Cost.** If `f + 1` connected seats withhold answers, a retry can take 34 s instead of 2.1 s, and [134 s after late answers](#one-slow-seat-stopped-writes-for-a-minute). A state download needs three more round trips to reach 16 requests.
**Test.** `SlowLinkSyncTest`.

## One slow seat stopped writes for a minute

**Found by** an independent test of the [fix for slow links](#a-replica-on-a-slow-link-discarded-its-downloads), before its release. A replica had reached only one seat, at 30 kB/s. When its other links returned and the quorum needed it, nothing was committed for 68 s.

**Cause.** One late answer raises the timeout of all requests, up to 134 s. Outside a recovery, no other peer was asked for an outstanding request's data.
**Fix.** While the timeout is raised, a slow request for blocks or headers also goes to a second peer, if that one could have answered twice.

**Failed attempts.** The test first passed without the fix, because a long backlog gave the fast seats enough requests to lower the timeout.
Then it failed with the first fix: a request was slow only beyond its holder's usual latency, which was 40 s. The base timeout now bounds that threshold.

**Cost.** A slow link can carry an answer twice. If the second peer is slow too, the request still waits for one of them or for the timeout.
**Test.** `SlowLinkSyncTest.asksOtherSeatsAlthoughOneSlowSeatHasRaisedTheTimeout`.

## The only holder of the blocks was never asked

**Found by** an independent test of the core. Seven replicas without data, 280 ms apart, never asked the observer that had every block.

**Cause.** `SourceSelector` asked other peers only while no signer was eligible, and a miss excluded a signer for only 250 ms.
**Fix.** Once every available signer was asked for an item, all peers take turns.

**Options and wrong guesses.** A longer exclusion would only move the round trip at which it fails.

**Cost.** A repeated request can go to peers that lack the item before it returns to a signer.
**Test.** `SlowLinkSyncTest.asksAnObserverOnceAllDistantSignersLackTheHeaders`.

## A withheld proposal removed the next honest leader

**Found by** a [simulator test of a suspected stall](suspected-stalls.md). After two faulty leaders in a row, the next honest one was timed out too, and a commit took 6.5 to 7.0 s where the bound is 6 s.

**Cause.** A replica fetched a withheld proposal only while its view lasted. A faulty leader's last block was certified as the view ended, and became the next leader's parent.
Two honest voters then requested it as a stored block, from one signer each. One asked a faulty seat, and the request's timeout of 7Δ is longer than the leader's deadline of 5Δ.
**Fix.** The proposals of the previous view are fetched too, from three more voters every 40 ms. The commit now takes 3.9 to 4.0 s for all 16 rotations that were tried.

**Options.** Repeating every slow block request would still meet two faulty signers too often at 31 seats, and would add traffic on congested links.

**Cost.** A proposal that is missing at a change of view can be fetched although no later block extends it.
**Test.** `LaggingVoterTest.commitsWithinTheBoundAfterTwoSuchLeaders`. It was shown and checked only in simulated time.

## A leader could withhold checkpoints

**Found by** a review of the documented limits.
In the simulator, a leader that marked no block kept the lead, and there was no checkpoint after 15 s. Stale reads were as old as 256 of its blocks.

**Cause.** Voters checked only the distance in blocks.
**Fix.** A replica times out a leader whose blocks have had no checkpoint for twice `checkpoint_interval_ms` plus 5Δ, by both block time and its own clock.
Block time alone timed out honest leaders when it jumped, as after the genesis block.

**Cost.** A replica whose `checkpoint_interval_ms` is far above the others' loses the lead.
**Test.** `CheckpointFloodTest.replacesALeaderThatMarksNoBlock`.

## A short checkpoint interval timed out honest leaders

**Found by** an independent test of the core.
One of four replicas had `checkpoint_interval_ms = 1000`, and another was stopped. It timed out the honest leader for `OVERDUE_CHECKPOINT`, and writes paused for 1.6 s.

**Cause.** [The checkpoint timeout](#a-leader-could-withhold-checkpoints) judged the leader by the voter's own setting, on which replicas need not agree.
**Fix.** The timeout uses the larger of that setting and its default.

**Cost.** A committee with a shorter interval everywhere replaces a leader that marks no checkpoint only after 10 s.
**Test.** `CheckpointFloodTest.keepsALeaderWithTheDefaultIntervalBesideAReplicaWithAShorterOne`.

## An epoch change stalled across one broken link

**Found by** an independent test of the core. With two of four replicas unable to reach each other, a committee change stopped all writes.

**Cause.** Freezes and reports counted only from their own links, and nothing carried the prepare certificate to a seat that missed a vote.
**Fix.** `EpochChangeRelay`: after 7Δ each replica signs a freeze notice, and one that does not reach a seat asks the others for its notice and report, and for the certificates.

**Options and wrong guesses.** Taking `f + 1` relayed reports as proof of a sufficient freeze needs no new signature, but would protect a replica that loses its signer state against only 10 faulty seats instead of 14. Pushing reports would let a faulty seat's large report use up an honest relayer's budget. `proposal submit` keeps its check of the links, because a restart during the change needs direct answers.

**After a restart.** A started replica in a frozen epoch signed only after direct answers of a sufficient set, so a restart behind the link still stopped the change.
A quorum of answers and proven seats now suffices after 7Δ, as in any other start. Its report still waits for a sufficient set of freezes.
A first attempt counted the relayed notices as answers. It deadlocked when both ends of the link restarted, because neither could sign its notice.
A replica that reaches less than a quorum still waits: notices can be replayed, so they do not show that its signer state is current.

**Cost.** Two messages and one signature tag in peer protocol version 3. A change that ends within 7Δ sends neither. In a frozen epoch, an old signer state is compared with the votes that a quorum holds, and no longer always with those of a sufficient set.
**Test.** `BrokenLinkEpochChangeTest`.

## A connected old machine disabled the relay of an epoch change

**Found by** an independent test of the core.
One of four machines had lost its replica key, kept running, and was replaced by a fresh seat. One other seat had no link to the new machine. Writes stopped until the old machine was shut down.

**Cause.** A replica asked for relayed reports and certificates only while some seat was unreachable. A seat counts as reachable if any of its machines is, also one that signs nothing.
**Fix.** A replica asks for a seat's messages unless it reaches all of that seat's machines.

**Failed attempt.** Asking for every missing report, whatever the links, worked too. But it added relay messages to every long epoch change, and ended the frozen epochs that three fault tests hold by dropping reports.

**Cost.** An epoch change that lasts over 7Δ also relays while a replaced machine is down.
**Test.** `BrokenLinkEpochChangeTest.closesTheEpochWhileOnlyTheReplacedMachineOfAFreshSeatIsReachable`.

## An unusable old report disabled the relay of the fresh one

**Found by** an independent test of the epoch change's relay.
A machine reported a branch and was lost before anyone had its blocks. Its bank got a fresh seat, which one other seat could not reach. That seat never got the fresh report, and the recovery waited for the link.

**Cause.** A replica asked for no report of a seat of which it held one. A relaying seat also always sent the first that matched, which was the old one.
**Fix.** The request names the seats with unusable reports, as the status does for direct links. A relaying seat sends each peer the matching reports in turn.

**Cost.** None beyond one report in each response.
**Test.** `BrokenLinkEpochChangeTest.relaysTheFreshReportOfASeatWhoseOldReportIsUnusable`. Without the fix it fails for one of its three banks.

## A rate limit for UDP stopped writes

**Found by** an independent test of the transport. With UDP shaped to 8 kB/s and TCP free, no receipt arrived for 40 s.

**Cause.** A link left UDP only after silence or heavy loss. A shaper passes acknowledgements, and the congestion window kept the loss low.
A link that did leave returned with the next probe.
**Fix.** `ThroughputMonitor` times the delivery of what each lane holds. If that takes over 1.5 s and three round trips while the link carries under 64 kB/s,
the link moves to TCP. After this, or heavy loss, it returns only after a `ThroughputTrial`: 1.5 s of full-size probes, while the messages stay on TCP. The same case then had a longest pause of 1.0 s and a median latency of 0.14 s.

**Rejected, by reasoning.** The delay alone, or a window at its minimum, also describes an overloaded uplink, where TCP is worse. The control lane alone misses a limit that starves only batches.

**First attempt.** The link returned with one probe, after a backoff from 5 s to 160 s. Each return to a limited path delayed messages by about 2 s, and the link stayed on TCP for up to 160 s after the limit.
An independent test with round trips of 280 ms, 3% loss and 4,000 transfers a second then had a median latency of at least 7.8 s instead of 0.66 s.
Trials of 3 s with pauses of 10 s came back too late for `LinkProtocolTest.fallsBackToTcpAndReturns`. A trial that stops at a growing delay was not built, since TCP itself causes one on a shared uplink.

**Cost.** A link offered about 56 kB/s of probes while a limit lasted, until [a later fix](#udp-trials-starved-tcp-on-a-shared-uplink). A path under 64 kB/s for both protocols now uses TCP when it is full. A limit above that rate is treated as an overload.
A limit that allows bursts of over 96 kB can pass the trial, and then the backoff applies as before.
**Test.** `ThrottledPathTest`.

## UDP trials starved TCP on a shared uplink

**Found by** an independent test of the core.
Seven replicas each sent 215 kB/s through an uplink of 280 or 400 kB/s, behind which UDP was limited to 8 kB/s. Writes paused for up to 3 s, and honest leaders were removed.

**Cause.** Each link probed at about 170 kB/s for 1.5 s, whatever arrived, and links that degrade together probed together. Each acknowledgement of a peer's probes was also padded to full size.
**Fix.** A trial ends once its deliveries fall behind the required rate. One `TrialScheduler` for each node spaces the starts by what each link's last trial sent.
Packets between trials are not padded, and no longer count as deliveries of the next trial.

**Wrong guess.** The first attempt had only the early end and the scheduler, and 30 links still sent 280 kB/s. That was taken for long trials, but it was the padding.

**Cost.** After a long limit, links return to UDP one after another, about a second apart, and use TCP until then.
If the round trip grows by over 100 ms meanwhile, trials fail until its minimum has followed, for up to a minute.
**Test.** `ThrottledPathTest.boundsTheProbesOfAllLinksOfANode`.

## Replicas dialed only the first address of a name

**Found by** an independent test based on other systems' bug reports. Replicas whose names had a dead first address never connected.

**Cause.** `PeerSockets` resolved one address.
**Fix.** Successive attempts rotate through all addresses, from the first after each disconnection. Unlike a fallback within one attempt, this also passes an address that accepts TCP and fails the handshake.

**Cost.** After a peer's restart, a link can settle on a later address although the first works.
**Test.** `MultihomedPeerTest`.

## A gateway that reaches one replica

**Found by** an independent test of the core. Behind a firewall, receipts resumed 9, 21, 39 and 80 s after four pauses of the gateway's own replica, of 5 s each.

**Cause.** A search used suspended replicas only if all were suspended, and an unreachable one never is.
**Fix.** A search that has lasted 3 s also probes the suspended replicas, ranked last. While the gateway waits at a replica that is changing the epoch, that takes 60 s, because the faulty replicas of a fork claim to be writable then.

**Cost.** While no replica is writable, a gateway can go back to a faulty one and lose another timeout there.
**Test.** `OnlyReachableReplicaTest`.

## Gateways converged on a few fast replicas, or stayed near faulty ones

**Found by** reading, and by runs with 31 replicas on one machine.
With five of seven mock replicas slow, all 20 gateways moved to the other two. In three runs in which the ten best-connected replicas sent junk at 10,000 transfers a second,
19 to 45 transfers of those banks' gateways had no receipt 8 s after the load, and the slowest took 16 to 20 s.

**Cause.** The comparison sampled the nearest replicas, which can all be faulty. To make up for that, two fast ones sufficed after 3 s, and an overload always has two. If the sample had none, the gateway waited 9 s and tried the next near replica.
Any receipt counted as a successful failover, also from a replica that omitted the oldest entry. That this caused the waits of 16 to 20 s is inferred from the code.
**Fix.** Half of the sample must always be better. After 3 s, or after a failover that has not advanced the oldest entry, the sample is random, so about two thirds of it are correct. After 3 s idle replicas count, but only a fast one is chosen.

**Cost.** Such a failover can choose a far replica, until the client probes nearer ones about 10 s later.

**Result.** It did not end the late receipts. In three alternating runs of each, 35b7ec0f left 58, 3 and 15 of 520,411 transfers without a receipt 8 s after the load, and 7d9273e0 left 24, 38 and 11. The slowest receipt fell from 23 to 25 s to 15 to 18 s.
An attempt to show the rest with mock replicas failed: 240 gateways all had their receipt within 8 s. A later one, with slow or idle correct replicas, found [a second cause](#a-gateway-alternated-between-two-faulty-sites).

**Tests.** `SlowClusterTest`, `OmittingNeighborsTest`.

## A gateway alternated between two faulty sites

**Found by** a search for the cause of [the late receipts under junk](#gateways-converged-on-a-few-fast-replicas-or-stayed-near-faulty-ones).
Ten of 31 mock replicas at the two nearest distances omitted an entry. With fast correct replicas, the receipt came after two to four failovers. With slow or idle ones it took up to 14, and the gateway returned to its own faulty replica twice.

**Cause.** Without two fast replicas, no comparison succeeds, so only timeouts move the gateway. That search avoided the site of the last fault alone, and a replica's suspension of 10 s ends during the next two timeouts.
**Fix.** `ReplicaSelector` remembers every fault since the oldest entry advanced. It ranks the sites by their fault count, and the faulty replicas last, the oldest fault first.

**What remains.** The own replica and one more of each site cost timeouts of 3, 6 and 9 s. Shorter timeouts would leave every replica too early in an overload, and sending to several at once would multiply its load. Both were [tried later](slow-replicas-and-gateways.md).

**Cost.** In a general stall a gateway moves to farther sites sooner. It probes nearer ones about 10 s after its next receipt.
**Tests.** `OmittingNeighborsTest.returnsToNoFaultySiteBeforeItHasTriedTheOthers`, which fails in all three cases without the fix, and `passesTwoFaultySitesWithinEightSeconds`.

## A scrub timed out on a slow object store

**Found by** an independent test of the storage fixes, before their release.

With a store that supplied 1.8 MB/s, `node scrub` always reported that it could not reach the operator API.

One request reads at least one whole file, and had the 30 s timeout of all other requests. It now has 11 minutes, the operator API's own limit for a connection.

**Cost.** The scrub of a paused node takes that long to fail.
**Test.** `NodeScrubCommandTest`, whose mock answers after 31 s.

## The fork adversary deadlocked under a leader of the first side

**Found by** an independent test of recovery, whose `SAME_VIEW` fork never committed on the first side. The replicas were correct.

**Cause.** The partition cut the second side from the leader, so it timed out the view before the malicious replicas had agreed on the split, and `ForkAttack` dropped those votes.
A `SecondSideSigner` then could not tell that its own timeout had ended the view, and sent none for the next. An idle side stayed there until the view limit.
By then the first side had reached its own limit in the shared view and refused the proposal, while the malicious timeouts waited for its commit votes.
**Fix.** `ForkAttack` keeps those timeouts, and a signer counts them before it repeats an unanswered timeout.
Counting them at the split also works, but changed the run of a pinned seed that has no such stall.

**Cost.** The pinned seeds 83773, 528 and 3340 have an unanswered timeout of this kind, so their runs differ. The other 29 have the same event counts.

**Open.** The deadlock remains if anything else delays the second side by the whole view limit. Releasing the malicious timeouts would turn the attack into a `CROSS_VIEW` fork,
and moving the sides in lockstep would change every `SAME_VIEW` run. Neither was tried.

**Tests.** `ForkModeTest.commitsOneViewOnBothSidesEvenIfTheSecondTimesOutBeforeTheAgreement`, and as an expected failure `commitsOneViewOnBothSidesEvenIfTheSecondIsDelayedBeyondTheViewLimit`.

**Since then.** The open case was [fixed later](fork-attack.md#a-delayed-side).
