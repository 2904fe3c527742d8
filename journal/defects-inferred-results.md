# A command or a status inferred what it reported

**Root cause.** A condition was derived from something that usually accompanies it: a state for the ability to sign, a receipt for the present state, a rejection for a repeat, or a part of a document for the whole.

**What prevents it.** The replica states the condition itself (`can_close_epoch`, `reads`, whether a decision is in force), and a command that cannot establish a result exits with 3. A second gateway limit without a checkpoint is still rejected.

## A committee change that could not finish was sent, and valid ones were refused

**Found by** independent tests of epoch changes, of the operator's tools and of the core.
With no faulty replica, `proposal submit` stopped writes until the banks signed another proposal: it counted a rejoining replica, a new machine far behind the log,
and two seats with a broken link between them. It refused a waiver after a restart of a named seat, and the documented planned move.

**Cause.** The command inferred each condition from something else. `SYNCING` stood for "would sign", the checkpoint for the log's height, and a majority's opinion for the links.
A moved seat was recognized by its peer address.
**Fix.** A replica states `can_close_epoch` from its signer state, keys, ledger and disk. Every counted machine must reach the seats' median committed height, and the counted seats must reach each other.
A margin of blocks was rejected, because one block can hold 16,384 entries: the command fixes the height once, and asks again for 5 s. A continued seat is recognized by its transport key.

**Cost.** A refusal takes 5 s. The command counts no replica of 0.2.0 as available. A link that breaks during an epoch change still delays it until its repair or a waiver.
**Test.** `ChangePreconditionTest`, `SeatStatusesTest` and `MemberReadyCommandTest`.

## A replica took a committee change for one that it held

**Found by** reading, in an independent test of the core, and then shown in the simulator.
Two changes had the same number and seats, and added different members. A replica that held one dropped the other without an error, so its epoch record lacked it. `proposal submit` did report the change that was not decided.

**Cause.** `Governance.addChange` compared the number and the seats, but not the new members and admin keys.
**Fix.** It compares the signed bytes. That has no cost.

**Test.** `CommitteeChangeTest.keepsTwoChangesThatDifferOnlyInTheirBanks`.

## An obsolete decision that was reported as in force

**Found by** independent tests of payments and of recoveries. A bank was suspended and resumed, and the signed suspension was submitted again. The command said that it had taken effect, and the bank kept paying.

**Cause.** A repeated approval gets its first receipt, and the command took those receipts for the present state.
**Fix.** With the receipts, a current replica says whether its committed state has the approved suspension or credit limit, also that of a funding account. The command asks every seat about the last approval of its quorum,
so each replica that answers has executed the decision. It needs `f + 1` equal answers, and "replaced" wins, because a lagging replica still says "in force".
It compares values, not versions, so a later decision with the same effect makes nothing obsolete. A proof under the state root would disclose the bank's registry to a caller without a key.

**Cost.** `proposal submit` must reach `f + 1` replicas, and waits up to 5 s for a silent one.
**Test.** `MemberControlsTest.reportsARepeatedDecisionAsObsoleteOnceALaterOneHasReplacedIt`.

## A proposal that took effect exited with 3

**Found by** a failure of `ConsortiumTest.opensAFundingAccountFromSignedCopies`.

A bank had signed under its old and its new admin key. `proposal submit` kept one entry for each bank, and asked with the last applied bank's whether the decision was in force.
If that was the old key's entry, every replica refused it until the timeout. It now asks with the entry that got the receipt.

The cause was found by reading. That test shows it only for some orders of the random keys and of the blocks.

## A repeated rotation of the admin key exited as rejected

**Found by** an independent test of the operator's tools.
`member rotate-admin-key` timed out, the rotation became final, and the repeat exited with 1. An operator who then discarded the new key would lock the bank out.

**Cause.** The repeat authenticated with the replaced key.
**Fix.** If the replicas refuse the old key, the new key sends the same rotation. Its final rejection as a duplicate shows that the new key is in force. Believing a replica that accepts the new key's token was rejected, because that has no proof and no finality.

**Cost.** A repeat adds one rejected entry to the log.
**Test.** `ChangePreconditionTest.confirmsARotationThatIsRepeatedWithTheReplacedKey`.

## A rejected gateway limit was described as already done

**Found by** a test with one of four replicas down. A second `gateway limit` printed `REJECTED_ALREADY_EXISTS` and the hint "rejected as already done", although the first change's limits were in force.

**Cause.** The command takes the version and the omitted values from the last checkpoint, and the ledger rejects a version that is not higher, whatever the values. The hint was written for operations whose repetition is a duplicate.
**Fix.** The command says that it did not set the limits, and why. Its hint asks for a repetition until the change is applied and final.

**Rejected options.** Signing a higher version would undo the earlier change's values for every omitted option. Only a checkpoint proves those values; finding their receipt needs a scan of all later admin entries.
Taking the version from such a saved receipt is unsafe too, even if the command states every option. Two saved changes on a losing branch would have a higher version than a later change on the winner, and the replay would replace that one's limits.
A run of the ledger confirmed this for an attested change on the winner. With the checkpoint's version, an earlier command never outranks a later one. A safe fix needs a new operation that names the limits that it replaces.
Without checkpoints, a gateway's limits therefore still change at most once. `gateway revoke` needs none.

**Cost.** None.
**Test.** `MemberControlsTest.reportsThatASecondLimitBeforeACheckpointChangesNothing`. `changesALimitTwiceWithoutACheckpoint` is the expected failure for what remains.

## A new member was taken for the clearing house

**Found by** an independent review, and then shown in a test. A message whose header named a new member as `InstdAgt` credited the creditor's bank instead.

**Cause.** The file was read with the members that the host had stored, before any call to a replica. An unknown `InstdAgt` of the header is skipped as the clearing house.
**Fix.** The command fetches the epoch records first. That costs one call to every replica. Only a dry run continues without an answer.

**Test.** `MemberControlsTest.creditsAnInstructedAgentThatJoinedAfterTheHostsLastCommand`.

## The status promised a rejoin that could not happen

**Found by** an independent review of the tests.
One of three seats started with an old signer state, and writes stopped. Its status said "2 peers have answered", with no action.

**Cause.** A seat without a current signer state needs a quorum of the others, which three seats cannot have. That rule is right, but the status did not name it.
**Fix.** The status names the signer state, and advises a fresh seat. A first attempt did so only after a start, and missed a committee that shrinks during a rejoin. It also advised a replica that had no answer yet, although a later epoch can have more seats.

**Cost.** None.
**Test.** `RestartTest.advisesAFreshSeatIfTheOtherSeatsAreNoQuorumAfterALostSignerState`.

## The console and the testbed's report said what they did not know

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
