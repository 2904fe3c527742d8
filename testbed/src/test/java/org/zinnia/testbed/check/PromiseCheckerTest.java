package org.zinnia.testbed.check;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.EnumSet;
import java.util.List;
import java.util.stream.Stream;
import org.assertj.core.data.Percentage;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.zinnia.consensus.api.BlockStep;
import org.zinnia.consensus.api.ReplicaState;
import org.zinnia.consensus.api.ReplicaStatus.Phase;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.document.Documents;
import org.zinnia.protocol.entry.Outcome;
import org.zinnia.protocol.hash.Digest;
import org.zinnia.testbed.demo.OfflineVerification;
import org.zinnia.testbed.record.AuditStep;
import org.zinnia.testbed.record.ChainExport;
import org.zinnia.testbed.record.ExportedBlock;
import org.zinnia.testbed.record.TrafficRecord;
import org.zinnia.testbed.report.JsonReport;
import org.zinnia.testbed.run.ProgressPrinter;
import org.zinnia.testbed.run.ScenarioRunner;
import org.zinnia.testbed.scenario.Event;
import org.zinnia.testbed.scenario.Scenario;
import org.zinnia.testbed.scenario.ScenarioParser;

/** Runs one real fork, then plants one fault at a time in its records. */
class PromiseCheckerTest {
  private static final String SCENARIO =
      """
      {"replicas": 4, "gateways": 16, "accounts": 40, "opening_balance": 2000, "wan": "reference", "timing_scale": 2, "audit": true,
       "load": {"rate": 100, "duration_s": 24, "warmup_s": 4, "repeat_share": 0.05},
       "events": [
         {"at_s": 1, "action": "fork", "mode": "same-view", "malicious": [1, 3], "sides": [[0], [2]]},
         {"at_s": 21, "action": "heal"},
         {"at_s": 21, "action": "misbehave", "mode": "silent", "replicas": [1, 3]}]}
      """;

  @TempDir static Path runDirectory;
  private static CheckResult run;
  private RecordEditor editor;

  @BeforeAll
  static void runFork() throws Exception {
    var scenario =
        ScenarioParser.parseFile(
            Files.writeString(runDirectory.resolve("scenario.json"), SCENARIO));
    run =
        new ScenarioRunner(
                scenario,
                runDirectory,
                ScenarioRunner.Options.DEFAULT,
                new ProgressPrinter(_ -> {}, false))
            .runScenario();
  }

  @BeforeEach
  void copyRecords(@TempDir Path directory) throws IOException {
    editor = RecordEditor.copyRecords(run.input().records(), directory);
  }

  /** The same records, for a scenario whose fork comes only after the first epoch has closed. */
  @Test
  void findsADisplacedReceiptInAnEpochBeforeTheFaults() throws IOException {
    Scenario scenario = run.input().scenario();
    Scenario late =
        scenario.withEvents(
            scenario.events().stream()
                .map(timed -> new Scenario.TimedEvent(timed.atSeconds() + 1_000, timed.event()))
                .toList());

    var result =
        PromiseChecker.checkRun(
            new CheckInput(late.shape(), run.input().genesisHistory(), late, editor.records()));

    assertThat(result.verdicts().getViolations())
        .anyMatch(violation -> violation.message().contains("the history lacks the block"));
  }

  @Test
  void reportsThePhasesOfSampledTransfers() throws IOException {
    var times =
        Documents.parseJson(Files.readAllBytes(runDirectory.resolve("report.json")))
            .path("time_ms");
    double phaseSumMillis =
        PhaseFigures.TRANSFER_PHASES.stream()
            .mapToDouble(phase -> times.path("transfer").path(phase).path("mean").asDouble())
            .sum();

    assertThat(phaseSumMillis)
        .isPositive()
        .isCloseTo(times.at("/transfer/total/mean").asDouble(), Percentage.withPercentage(1));
    assertThat(times.path("replicas").propertyNames()).containsExactlyInAnyOrder("0", "2");
    assertThat(run.phases().blocks())
        .isNotEmpty()
        .flatMap(block -> block.tracesByReplica().values())
        .anyMatch(
            trace ->
                trace
                    .stepMicros()
                    .keySet()
                    .containsAll(EnumSet.range(BlockStep.EXECUTING, BlockStep.COMMITTED)));
  }

  @Test
  void passesTheRealRunAndWritesItsFiles() throws IOException {
    assertThat(run.verdicts().getViolations()).isEmpty();
    assertThat(run.excludedReplicas()).isEqualTo(BankSet.of(1, 3));
    assertThat(run.reconciliation().hasConflictingReceipts()).isTrue();
    assertThat(run.reconciliation().replayedCount()).isPositive();
    assertThat(run.reconciliation().revertedCount()).isPositive();
    assertThat(
            Documents.parseJson(Files.readAllBytes(runDirectory.resolve("report.json")))
                .propertyNames())
        .contains(
            "submitted_count",
            "saved_count",
            "pending_count",
            "saved_per_s",
            "latency_ms",
            "interactive_latency_ms",
            "mean_group_size",
            "uplink_mbit_s",
            "cpu_us_per_transfer",
            "max_rss_bytes",
            "evidence_bytes_per_hour",
            "conflicting_receipts_observed",
            "excluded",
            "kept_count",
            "replayed_count",
            "reverted_count",
            "detection_s",
            "recovery_s",
            "backlog_cleared_s",
            "longest_stall_s",
            "resync_bytes",
            "violations");
    assertThat(runDirectory.resolve("report.html"))
        .content()
        .containsSubsequence(
            "The slowest transfer waited",
            "all replicas together for at most",
            "Transfers: ",
            "<h2>Promises",
            "<svg")
        .contains("allows a reversal only with more than f malicious replicas")
        .doesNotContain("NaN", "http");
    assertThat(runDirectory.resolve("reversals")).isNotEmptyDirectory();
    assertThat(new OfflineVerification(runDirectory, _ -> {}).verifyFiles()).isTrue();
    assertThat(runDirectory.resolve("replicas")).doesNotExist();
  }

  @Test
  void timesTheCatchUpOfEveryBank() {
    var report = JsonReport.createJson(run);

    assertThat(report.path("feed_current_s_by_bank").propertyNames())
        .containsExactly("0", "1", "2", "3");
    assertThat(report.path("feed_lag_ms_by_bank").propertyNames())
        .containsExactly("0", "1", "2", "3");
    assertThat(report.path("longest_wait_s").asDouble())
        .isPositive()
        .isLessThanOrEqualTo(report.path("latency_ms").path("max").asDouble() / 1000 * 1.01);
  }

  @Test
  void requiresEveryStepOfTheAudit() throws IOException {
    var file = editor.records().getAuditFile();
    assertThat(AuditStep.readFile(file))
        .extracting(step -> step.command().split(" ", -1)[1])
        .containsExactly("log", "incident", "verify");

    AuditStep.writeFile(file, List.of(new AuditStep("zinnia log verify", false, "INVALID")));
    assertViolation(Promise.AUDIT_PASSES, "zinnia log verify: INVALID");
    Files.delete(file);
    assertViolation(Promise.AUDIT_PASSES, "no log was audited");
  }

  @Test
  void splitsTheFiguresAtTheEventsAndTimesTheFinalityOfTheFork() {
    var report = JsonReport.createJson(run);

    assertThat(report.path("phases").findValuesAsString("name"))
        .hasSize(3)
        .startsWith("start")
        .last()
        .asString()
        .startsWith("heal; misbehave (silent)");
    assertThat(
            run.traffic().getPhases().stream()
                .mapToLong(phase -> phase.savedLatencies().getCount())
                .sum())
        .isPositive()
        .isEqualTo(run.traffic().getSavedLatencies().getCount());
    assertThat(report.path("phases").path(1).path("leaders")).isNotEmpty();
    assertThat(report.path("replica_finality_report_s").isNumber()).isTrue();
    assertThat(report.path("gateway_finality_report_s").isNumber()).isTrue();
    assertThat(report.path("finality_resumed_s").isNumber()).isTrue();
  }

  @Test
  void findsAMissingLoadShard() throws IOException {
    editor.editGatewayRecords(
        record ->
            record instanceof TrafficRecord.Started started
                ? new TrafficRecord.Started(
                    started.timeMicros(), started.warmupEndMicros(), started.loadEndMicros(), 0, 2)
                : record);
    assertViolation(Promise.RECORDS_ARE_COMPLETE, "load shard 1 of 2 has 0 record files");
  }

  @Test
  void findsAReplicaThatNeverStarted() throws IOException {
    Files.delete(editor.records().getStatusFile(3).file());
    assertViolation(Promise.RECORDS_ARE_COMPLETE, "replica 3 has no status sample");
  }

  @Test
  void findsALostSavedTransfer() throws IOException {
    editor.replaceResult(findFirstApplied());
    assertViolation(Promise.SAVED_TRANSFER_IS_NEVER_REVERTED, "is now absent");
  }

  @Test
  void findsAChangedOutcome() throws IOException {
    var result = findFirstApplied();
    editor.replaceResult(
        result, changeResult(result, result.amount(), Outcome.REJECTED_INSUFFICIENT_FUNDS));
    assertViolation(Promise.SAVED_TRANSFER_IS_NEVER_REVERTED, "was saved as APPLIED");
    assertViolation(Promise.LEDGER_IS_CORRECT, "expected APPLIED");
  }

  @Test
  void findsACancelAfterARecoveryThatMustFindEveryBranch() throws IOException {
    var replayed =
        editor.readBlocks().stream()
            .filter(block -> block.header().hasFlag(BlockHeader.REPLAY))
            .flatMap(block -> block.results().stream())
            .filter(result -> result.outcome() == Outcome.REJECTED_INSUFFICIENT_FUNDS)
            .toList()
            .getLast();
    editor.replaceResult(replayed, changeResult(replayed, replayed.amount(), Outcome.CANCELLED));
    editor.editGatewayRecords(record -> record instanceof TrafficRecord.Repeated ? null : record);
    assertViolation(Promise.LEDGER_IS_CORRECT, "is cancelled");
  }

  @Test
  void findsAChangedAmount() throws IOException {
    var result = findFirstApplied();
    editor.replaceResult(result, changeResult(result, result.amount() + 1, Outcome.APPLIED));
    assertViolation(Promise.LEDGER_IS_CORRECT, "which no gateway sent");
  }

  @Test
  void findsATransferThatExecutedTwice() throws IOException {
    var result = findFirstApplied();
    editor.replaceResult(result, result, result);
    assertViolation(Promise.LEDGER_IS_CORRECT, "executed at heights");
  }

  @Test
  void findsAnExcludedHonestReplica() throws IOException {
    editor.editSamples(
        0,
        sample ->
            RecordEditor.changeSample(
                sample,
                sample.state(),
                sample.isSigning(),
                sample.members().subtract(BankSet.of(2)),
                0));
    assertViolation(Promise.EXCLUSION_HAS_PROOF, "excludes the honest replicas [2]");
  }

  @Test
  void findsExclusionsAndReversalsInARunWithoutMaliciousReplicas() throws IOException {
    var input =
        new CheckInput(run.input().shape(), run.input().genesisHistory(), null, editor.records());
    // Without the scenario, replicas 1 and 3 count as honest.
    assertThat(PromiseChecker.checkRun(input).verdicts().getViolations())
        .anyMatch(
            violation ->
                violation.message().equals("the epoch records exclude the honest replicas [1, 3]"))
        .anyMatch(
            violation ->
                violation.message().startsWith("the history lacks the block of a receipt"));
  }

  @Test
  void findsABlockOfTheNextEpochThatWasSavedWhileItsOriginWasFrozen() throws IOException {
    freezeReplicaZeroInEpochOne();
    assertViolation(Promise.CONFLICT_REFUSES_WRITES, "replica 0 accepted transfer");
  }

  @Test
  void acceptsAReceiptOfALostBranchDuringTheFreezeOfTheLaterOrigin() throws IOException {
    freezeReplicaZeroInEpochOne();
    editor.editGatewayRecords(
        record ->
            record instanceof TrafficRecord.Saved saved && saved.block().epoch() > 0
                ? new TrafficRecord.Saved(
                    saved.timeMicros(),
                    saved.gateway(),
                    saved.orderNumber(),
                    new TrafficRecord.CertifiedBlock(
                        new BlockId(saved.block().id().height(), Digest.ZERO), 0, false, false),
                    saved.outcome())
                : record);

    assertNoAcceptanceIsReported();
  }

  @Test
  void acceptsAReceiptWhileItsOriginIsStillInTheReplay() throws IOException {
    holdReplicaZeroBelowEpochOne(Phase.REPLAYING);
    assertNoAcceptanceIsReported();
  }

  @ParameterizedTest
  @EnumSource(names = {"DECIDING", "RECONCILING"})
  void findsAReceiptWhileItsOriginIsInAnotherPhaseOfARecovery(Phase phase) throws IOException {
    holdReplicaZeroBelowEpochOne(phase);
    assertViolation(Promise.CONFLICT_REFUSES_WRITES, "replica 0 accepted transfer");
  }

  private void holdReplicaZeroBelowEpochOne(Phase phase) throws IOException {
    freezeReplicaZeroInEpochOne();
    editor.editSamples(
        0, sample -> sample.epoch() == 0 ? sample : RecordEditor.changeRecovery(sample, phase, 1));
  }

  private void assertNoAcceptanceIsReported() throws IOException {
    var input = run.input();
    var result =
        PromiseChecker.checkRun(
            new CheckInput(
                input.shape(), input.genesisHistory(), input.scenario(), editor.records()));

    assertThat(result.verdicts().getViolations())
        .noneMatch(violation -> violation.message().contains("accepted transfer"));
  }

  private void freezeReplicaZeroInEpochOne() throws IOException {
    editor.editSamples(
        0,
        sample ->
            sample.epoch() == 0
                ? sample
                : RecordEditor.changeSample(
                    sample, ReplicaState.RECOVERING, false, sample.members(), 0));
  }

  @Test
  void findsAWriteThatWasAcceptedDuringAConflict() throws IOException {
    // Replica 0 now appears to have been frozen while it took the transfers of epoch 0.
    editor.editSamples(
        0,
        sample ->
            sample.epoch() > 0
                ? sample
                : RecordEditor.changeSample(
                    sample, ReplicaState.CONFLICT, false, sample.members(), 0));
    assertViolation(Promise.CONFLICT_REFUSES_WRITES, "replica 0 accepted transfer");
    assertViolation(Promise.CONFLICT_READS_ARE_STALE, "and not stale");
  }

  @Test
  void findsAWrongBalanceInARead() throws IOException {
    editor.editGatewayRecords(
        record ->
            record instanceof TrafficRecord.BalanceRead read
                ? new TrafficRecord.BalanceRead(
                    read.timeMicros(),
                    read.requestMicros(),
                    read.replica(),
                    read.view(),
                    read.account(),
                    read.balance() + 1)
                : record);
    assertViolation(Promise.LEDGER_IS_CORRECT, "differs from the balance");
  }

  @Test
  void findsAReversalWithoutEnoughCulprits() throws IOException {
    editor.editGatewayRecords(
        record ->
            record instanceof TrafficRecord.Reversed reversed
                ? new TrafficRecord.Reversed(
                    reversed.timeMicros(),
                    reversed.gateway(),
                    reversed.orderNumber(),
                    reversed.epoch(),
                    BankSet.of(1))
                : record);
    assertViolation(Promise.REVERSAL_HAS_PROOF, "must name more than f seats");
  }

  @Test
  void findsAReversalWhoseCulpritsAreOfAnotherEpoch() throws IOException {
    editor.editGatewayRecords(
        record ->
            record instanceof TrafficRecord.Reversed reversed
                ? new TrafficRecord.Reversed(
                    reversed.timeMicros(),
                    reversed.gateway(),
                    reversed.orderNumber(),
                    1,
                    reversed.culprits())
                : record);
    assertViolation(Promise.REVERSAL_HAS_PROOF, "seats of its epoch");
  }

  @Test
  void findsAReversalThatNoGatewayLearned() throws IOException {
    editor.editGatewayRecords(record -> record instanceof TrafficRecord.Reversed ? null : record);
    assertViolation(Promise.REVERSAL_HAS_PROOF, "got no reversal proof");
  }

  @Test
  void findsAPendingTransfer() throws IOException {
    editor.editGatewayRecords(
        record ->
            record instanceof TrafficRecord.Saved saved && saved.orderNumber() == 0
                ? null
                : record);
    assertViolation(Promise.EVERY_TRANSFER_IS_SAVED, "has no receipt");
  }

  @Test
  void findsAGapInOneHistory() throws IOException {
    editor.editLinks(2, links -> links.remove(5));
    assertViolation(Promise.HISTORY_IS_IDENTICAL, "replica 2 has a gap at height 5");
  }

  @Test
  void findsDifferentHistories() throws IOException {
    editor.editLinks(
        2,
        links ->
            links.set(
                5, new ChainExport.Link(new BlockId(5, Digest.ZERO), links.get(5).parentHash())));
    assertViolation(Promise.HISTORY_IS_IDENTICAL, "differs from the longest history at height 5");
  }

  @Test
  void findsAMemberThatDoesNotSign() throws IOException {
    editor.editSamples(
        2, sample -> RecordEditor.changeSample(sample, sample.state(), false, sample.members(), 0));
    assertViolation(
        Promise.HONEST_REPLICAS_RECOVER, "replica 2 ends with state=ACTIVE, signing=false");
  }

  /** The same records, for a scenario that heals later. */
  @Test
  void findsAForkThatWasDetectedBeforeItsHeal() throws IOException {
    Scenario scenario = run.input().scenario();
    Scenario late =
        scenario.withEvents(
            List.of(
                scenario.events().getFirst(), new Scenario.TimedEvent(1_000, new Event.Heal())));

    var result =
        PromiseChecker.checkRun(
            new CheckInput(late.shape(), run.input().genesisHistory(), late, editor.records()));

    assertThat(result.verdicts().getViolations())
        .anyMatch(violation -> violation.message().contains("froze before the sides were joined"));
  }

  @Test
  void findsAnAttackThatDidNotHappen() throws IOException {
    for (int replica : List.of(1, 3)) {
      editor.editSamples(
          replica,
          sample -> RecordEditor.changeSample(sample, sample.state(), false, sample.members(), 0));
    }
    assertViolation(Promise.ATTACKS_HAPPENED, "did not sign both sides");
    assertViolation(Promise.ATTACKS_HAPPENED, "misbehave (silent)");
  }

  @ParameterizedTest
  @CsvSource({"-1, -5", "1, 5", "0, 5"})
  void findsAFeedThatOmitsAddsOrReplacesAnEvent(int countChange, long digestChange)
      throws IOException {
    editor.editGatewayRecords(
        record ->
            record instanceof TrafficRecord.FeedChange change
                    && change.block().epoch() == 1
                    && change.eventCount() > 0
                ? new TrafficRecord.FeedChange(
                    change.timeMicros(),
                    change.feed(),
                    change.block(),
                    change.isReversal(),
                    change.eventCount() + countChange,
                    change.digest() + digestChange)
                : record);
    assertViolation(Promise.FEED_MATCHES_HISTORY, "; expected BookedEvents");
  }

  @Test
  void findsAFeedThatOmitsItsReversals() throws IOException {
    editor.editGatewayRecords(
        record ->
            record instanceof TrafficRecord.FeedChange change && change.isReversal()
                ? null
                : record);
    assertViolation(Promise.FEED_MATCHES_HISTORY, "never withdrew");
  }

  @Test
  void findsAFinalFeedThatOmitsItsReversals() throws IOException {
    editor.editGatewayRecords(
        record ->
            switch (record) {
              case TrafficRecord.FeedReversal reversal when reversal.feed().isFinal() -> null;
              // The run ends before the delay that a final feed's reversal may have.
              case TrafficRecord.FeedCursor cursor ->
                  new TrafficRecord.FeedCursor(
                      cursor.timeMicros() + 60_000_000, cursor.feed(), cursor.height());
              case TrafficRecord.FeedChange change when change.feed().isFinal() -> {
                var block = change.block();
                yield new TrafficRecord.FeedChange(
                    change.timeMicros(),
                    change.feed(),
                    new TrafficRecord.CertifiedBlock(block.id(), 1, block.isReplay(), true),
                    change.isReversal(),
                    change.eventCount(),
                    change.digest());
              }
              default -> record;
            });
    assertViolation(Promise.FEED_MATCHES_HISTORY, "lacks the reversal");
  }

  @Test
  void findsAStaleReadWithLiveState() throws IOException {
    editor.editGatewayRecords(
        record ->
            record instanceof TrafficRecord.BalanceRead read
                ? new TrafficRecord.BalanceRead(
                    read.timeMicros(),
                    read.requestMicros(),
                    read.replica(),
                    new TrafficRecord.ReadView(0, 0, true, -1),
                    read.account(),
                    5)
                : record);
    assertViolation(Promise.CONFLICT_READS_ARE_STALE, "balance=5");
  }

  @Test
  void findsARepeatWithAnotherResult() throws IOException {
    editor.editGatewayRecords(
        record ->
            record instanceof TrafficRecord.RepeatResult result
                ? new TrafficRecord.RepeatResult(
                    result.timeMicros(),
                    result.gateway(),
                    result.orderNumber(),
                    result.block(),
                    Outcome.CANCELLED)
                : record);
    assertViolation(Promise.ORDER_HAS_ONE_RESULT, "differs from the history");
  }

  @Test
  void findsARepeatWithoutAResult() throws IOException {
    editor.editGatewayRecords(
        record -> record instanceof TrafficRecord.RepeatResult ? null : record);
    assertViolation(Promise.ORDER_HAS_ONE_RESULT, "has no final result");
  }

  /** The run's few random lookups can all be at heights of the fork, which are not checked. */
  @Test
  void findsALookupThatMissesAnOrder() throws IOException {
    var applied = findFirstApplied();
    long height =
        editor.readBlocks().stream().mapToLong(block -> block.header().height()).max().orElseThrow()
            + 1;
    editor.editGatewayRecords(
        record ->
            record instanceof TrafficRecord.BalanceRead
                ? new TrafficRecord.Lookup(
                    record.timeMicros(), applied.gateway(), applied.orderNumber(), height, false)
                : record);
    assertViolation(Promise.ORDER_HAS_ONE_RESULT, "misses the execution");
  }

  @Test
  void findsACurrentReadDuringTheReplay() throws IOException {
    long winnerHeight = run.history().getStartHeader(1).height();
    // Reads during the conflict would fill the ten reported violations with another message.
    editor.editGatewayRecords(
        record ->
            record instanceof TrafficRecord.BalanceRead read && !read.view().isStale()
                ? new TrafficRecord.BalanceRead(
                    read.timeMicros(),
                    read.requestMicros(),
                    read.replica(),
                    new TrafficRecord.ReadView(1, winnerHeight, false, -1),
                    read.account(),
                    read.balance())
                : record);
    assertViolation(Promise.CONFLICT_READS_ARE_STALE, "precedes the end of the replay");
  }

  @Test
  void findsASavedTransferThatTheReplaySkipped() throws IOException {
    var replayed =
        editor.readBlocks().stream()
            .filter(block -> !block.isDisplaced() && block.header().hasFlag(BlockHeader.REPLAY))
            .flatMap(block -> block.results().stream())
            .filter(result -> result.outcome() == Outcome.APPLIED)
            .toList();
    editor.editResults(result -> replayed.contains(result) ? Stream.of() : Stream.of(result));
    assertViolation(
        Promise.SAVED_TRANSFER_IS_NEVER_REVERTED, "neither the winner nor a replay block");
  }

  @Test
  void findsARefusalThatIsNotRetryable() throws IOException {
    editor.editGatewayRecords(
        record ->
            record instanceof TrafficRecord.BalanceRead
                ? new TrafficRecord.Refused(record.timeMicros(), 0, ReplicaState.ACTIVE, 1, false)
                : record);
    assertViolation(Promise.REFUSALS_ARE_RETRYABLE, "isRetryable=false");
  }

  @Test
  void findsAConflictThatNoStatusShowed() throws IOException {
    // Without the culprits, because only the first ten violations of a check are listed.
    activateHonestReplicas(BankSet.of(0, 2));
    assertViolation(Promise.CONFLICT_REFUSES_WRITES, "no honest replica reported the conflict");
  }

  @Test
  void findsAWritableReplicaWithProofAgainstItsMembers() throws IOException {
    activateHonestReplicas(BankSet.of(0, 1, 2, 3));
    assertViolation(Promise.CONFLICT_REFUSES_WRITES, "is writable with proof against the members");
  }

  @Test
  void findsAStallThatNoStatusShowed() throws IOException {
    editor.editSamples(
        2,
        sample ->
            RecordEditor.changeSample(
                RecordEditor.changeHeight(sample, 1),
                ReplicaState.ACTIVE,
                sample.isSigning(),
                sample.members(),
                sample.attackFlags()));
    assertViolation(Promise.STALL_IS_VISIBLE, "replica 2 is ACTIVE after more than");
  }

  @Test
  void findsAReceiptThatWasNeverAccountedFor() throws IOException {
    assertUnaccountedReceiptIsFound();
  }

  private void assertUnaccountedReceiptIsFound() throws IOException {
    editor.editGatewayRecords(
        record ->
            record instanceof TrafficRecord.Finished
                ? new TrafficRecord.Finished(record.timeMicros(), 0, 3)
                : record);
    assertViolation(Promise.REVERSAL_HAS_PROOF, "3 receipts of a closed epoch");
  }

  @Test
  void findsAnUnaccountedReceiptIfCheckpointsStoppedWithoutCause() throws IOException {
    for (int replica : List.of(0, 2)) {
      editor.editSamples(replica, RecordEditor::removeCheckpoint);
    }
    assertUnaccountedReceiptIsFound();
  }

  @Test
  void findsAGatewayThatNeverLearnedOfADisplacement() throws IOException {
    editor.editGatewayRecords(
        record ->
            record instanceof TrafficRecord.Saved saved && saved.block().isReplay()
                ? null
                : record);
    assertViolation(Promise.REVERSAL_HAS_PROOF, "holds only a displaced receipt");
  }

  private void activateHonestReplicas(BankSet members) throws IOException {
    for (int replica : List.of(0, 2)) {
      editor.editSamples(
          replica,
          sample -> RecordEditor.changeSample(sample, ReplicaState.ACTIVE, true, members, 0));
    }
  }

  private ExportedBlock.Result findFirstApplied() throws IOException {
    return editor.readBlocks().stream()
        .filter(block -> !block.isDisplaced())
        .flatMap(block -> block.results().stream())
        .filter(result -> result.outcome() == Outcome.APPLIED)
        .findFirst()
        .orElseThrow();
  }

  private static ExportedBlock.Result changeResult(
      ExportedBlock.Result result, long amount, Outcome outcome) {
    return new ExportedBlock.Result(
        result.gateway(),
        result.orderNumber(),
        result.debitAccount(),
        result.creditAccount(),
        amount,
        outcome,
        result.origin());
  }

  private void assertViolation(Promise promise, String expectedText) throws IOException {
    CheckInput input = run.input();
    var result =
        PromiseChecker.checkRun(
            new CheckInput(
                input.shape(), input.genesisHistory(), input.scenario(), editor.records()));
    assertThat(result.isPassed()).isFalse();
    assertThat(result.verdicts().getViolations())
        .anyMatch(
            violation ->
                violation.promise() == promise && violation.message().contains(expectedText));
  }
}
