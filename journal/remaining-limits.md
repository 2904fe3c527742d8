# Limits that turned out to be defects

Each of these was written down as a limit. Each has a test now that fails without its fix.

## Stale reads from an old checkpoint

A closed epoch's checkpoint counts only if the replica has computed it or a quorum names it. So a replica with an old disk did not know that it lacked one.

| Option | Verdict |
|---|---|
| Derive the last checkpoint from the epoch record. | The record has the highest attested block and the winner's last checkpoint block, but not which checkpoint got its confirmations. |
| Refuse after each epoch change until a quorum has sent a status. | Every replica would refuse at the same moment, in every recovery. |
| Refuse while one seat names a verified higher one. | Chosen. It needs a supermajority of the closed epoch's keys to abuse, and then costs stale reads only. The replica keeps that block's state when it executes it, so it needs no quorum to resume. |

That was not enough. The record can arrive before any status, so a replica also refuses while it lacks the record's attested block. And the first test run found a third case: a replica that is frozen
while it is cut off has heard of nothing. It refuses if the seats that it does not hear form a supermajority.

## A feed between two branches

The cursor keeps one certificate, and the library only checked that heights rose. Keeping every certificate would make the cursor grow with the outage.
So a batch now proves that its cursor extends the previous one and its own blocks. A parent hash or a shared certificate shows that for free, so a feed that keeps up carries no path.

## The budget for closed epochs

Stolen keys can invent blocks, and honest replicas relay their certificates. So a budget for each peer that gossips or supplies them would be used up through honest peers.
A budget that refills would only change a bound on the disk into a rate. The party that needs a branch is the one that presents its receipt, and it is authenticated. So each bank has
its own account behind the shared one, its own place among the pending certificates, and four among the stored ones. Ten faulty banks can cost 18 GiB in a run instead of 8.

## The operator listener

The JDK's server refuses new connections at its limit and cannot evict one, and without a limit idle connections take the node's file descriptors. Shorter timeouts only raise the attacker's rate.
The listener now uses Netty's codec, serves one request on each connection, and closes the oldest that waits for its caller.

## A restart while finality is stalled

The replica saves its own state once three checkpoint candidates are uncertified. Offering every candidate would double the writes, because each comes just before its certificate.
A start still executes up to the last checkpoint, which stale reads need, and then skips ahead: at most two snapshot intervals. The ledger cannot be undone below a snapshot, so a recovery
that displaces that block returns to the checkpoint. Before, that path reset the replica to the genesis.

## Bundles without signatures

A run restored the only holder of a branch from an old disk before the backfill, and `incident export` then refused for good. The bundle's verifier has no gateway keys and never checked those signatures,
and the results root proves each entry. The export still waits for two minutes, and the verdict counts the blocks.

## The checker

It allowed a displaced receipt in any epoch once more than `f` replicas misbehaved at any time, and counted every lost disk in every epoch. It now follows the machines that have each epoch's seats. A lost
data directory no longer counts at all if the signer state survives, because that replica still reports its lock.

One check was too strict: it demanded 11 culprits for the second fork of `fork-twice.json`, where 8 of 20 seats fork. That had passed only while a reversal proof also named the culprits of other forks.
It now demands more than `f` of one epoch's seats, all faulty in that epoch.

## What stays a limit

A report cites at most 64 branches. Refusing to commit-vote while the list is full would let ten faulty replicas stall the log. Sending an abandoned block's entries again does not help against attackers
who control the delays for those 63 views. So the receipt yields the proof when it is presented, and the library then sends the transfer again.

## Do the tests fail without their fixes?

Some 80 fixes were removed one at a time, and the test of each was run again. Two tests still passed. The status of a committee without a quorum was tested only with an empty replay, which never
reaches that code. The restart on a displaced branch was tested only on a replica that had executed the winner on a copy. Both now have the missing case.

## Lifetime runs

Of 30 new seeds on machines of four cores, 26 passed. In the other four a fork was played while a restarted replica was still loading, so the attack did not happen; no promise was broken.
The scenario now waits until every replica signs. Three of the four then passed. The fourth ran on a host that needed 28 s to start a replica, so its last fork came after the end of the load. It passed on another machine.
