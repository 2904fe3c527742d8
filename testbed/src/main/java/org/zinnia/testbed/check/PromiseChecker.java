package org.zinnia.testbed.check;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.entry.Disposition;
import org.zinnia.protocol.epoch.EpochHistory;
import org.zinnia.testbed.record.AuditStep;
import org.zinnia.testbed.record.ChainExport;
import org.zinnia.testbed.record.ExportedBlock;
import org.zinnia.testbed.record.StatusSample;
import org.zinnia.testbed.record.TrafficRecord;
import org.zinnia.testbed.scenario.Scenario;

/** Runs every check over the records of one run. */
public final class PromiseChecker {
  private final CheckInput input;
  private final Verdicts verdicts = new Verdicts();
  private final List<StatusTimeline> timelines = new ArrayList<>();
  private final SameViewDetector sameViews = new SameViewDetector();
  private final DivergenceCounter divergence = new DivergenceCounter();
  private final FeedExpectation feedExpectation;
  private final GatewayLog log;
  private final RunWindow window;
  private final TrafficFigures traffic;
  private final FinalityFigures finality;
  private final CostFigures cost;

  private PromiseChecker(CheckInput input) throws IOException {
    this.input = input;
    for (int replica = 0; replica < input.shape().replicaCount(); replica++) {
      timelines.add(input.readTimeline(replica));
    }
    log = new GatewayLog(input, verdicts);
    window = log.getWindow();
    traffic = new TrafficFigures(window, input);
    finality = new FinalityFigures(input, window);
    log.getFinalityStatuses().forEach(finality::addStatus);
    log.getFirstReceipts().listReceipts().forEach(finality::addReceipt);
    feedExpectation = new FeedExpectation(input.shape());
    cost = new CostFigures(input, window);
  }

  /** Throws {@link InvalidDataException} if records are missing or unreadable. */
  public static CheckResult checkRun(CheckInput input) throws IOException {
    return new PromiseChecker(input).checkPromises();
  }

  private CheckResult checkPromises() throws IOException {
    // These figures read only columns of the transfer table that no check changes.
    CompletableFuture<Void> trafficTask =
        CompletableFuture.runAsync(
            () ->
                traffic.addTransfers(
                    log.getTransfers(), log.getFirstReceipts().listProgressMicros()));
    CompletenessCheck.checkShards(log.getStarts(), verdicts);
    CompletenessCheck.checkReplicas(timelines, verdicts);
    BankSet running =
        input
            .getHonestReplicas()
            .filter(
                replica ->
                    !timelines.get(replica).listSamplesFrom(window.finishMicros()).isEmpty());
    HistoryCheck histories =
        new HistoryCheck(
            input,
            input.getMachines().getCurrent(running).union(SeatChangeCheck.listStandbys(input)),
            verdicts);
    ChainExport chain = histories.getReferenceChain();
    ExclusionCheck exclusions = new ExclusionCheck(input, histories, timelines, verdicts);
    FaultBounds bounds = new FaultBounds(input, exclusions.getHistory(), window, timelines);
    RepeatCheck repeats =
        new RepeatCheck(log.getTransfers(), replayHistory(histories, bounds), bounds, verdicts);
    ReceiptCheck receipts = new ReceiptCheck(log, chain, exclusions.getHistory(), bounds, verdicts);
    log.visitOrderRecords(
        record -> {
          if (record instanceof TrafficRecord.Saved saved) {
            receipts.checkReceipt(saved);
          } else {
            repeats.checkRecord(record);
          }
        });
    boolean isCheckpointExpected =
        isCheckpointExpected(exclusions.getHistory(), running, histories.getReferenceReplica());
    receipts.checkAccounting(log.getUnaccountedCount(), isCheckpointExpected);
    if (isCheckpointExpected) {
      repeats.checkEveryRepeatIsAnswered();
    }
    checkLiveness(running);
    SeatChangeCheck seatChanges =
        new SeatChangeCheck(input, exclusions.getHistory(), timelines, verdicts);
    seatChanges.checkChanges();
    if (input.scenario() != null) {
      new AttackCheck(input, window, timelines, exclusions, receipts, sameViews, bounds, verdicts)
          .checkEvents(input.scenario().events());
      // The feed of an excluded bank continues at another bank's replica.
      checkFeeds(input.scenario(), running.union(exclusions.getExcludedReplicas()), bounds);
      if (input.scenario().isAudited()) {
        checkAudit(running);
      }
    }
    if (bounds.isBeyondFinalityBound(histories.findEpochWithTwoSuccessors())) {
      checkStop(running);
    }
    List<StatusTimeline> honestTimelines =
        Arrays.stream(input.getHonestReplicas().toArray()).mapToObj(timelines::get).toList();
    trafficTask.join();
    FeedLag feedLag = new FeedLag(log.listFeeds(), log.getFirstReceipts());
    return new CheckResult(
        input,
        window,
        verdicts,
        traffic,
        RecoveryFigures.computeFigures(
            input,
            window,
            honestTimelines,
            traffic,
            log.getResumeMicrosByEpoch(),
            receipts.getLastReplacementMicros(),
            feedLag.findCurrentMicros()),
        feedLag.measureLag(input, window, feedExpectation),
        finality,
        CatchUpFigures.computeFigures(input, window, timelines, divergence),
        seatChanges.listPauseSeconds(log.getResumeMicrosByEpoch()),
        cost.computeCost(log, honestTimelines),
        PhaseFigures.computeFigures(input, window, log.getTransfers()),
        new CheckResult.Reconciliation(
            !receipts.listForkedEpochs().isEmpty(), receipts.getCount(Disposition.KEPT),
            receipts.getCount(Disposition.REPLAYED), receipts.getCount(Disposition.REVERTED)),
        exclusions.getExcludedReplicas(),
        input.getHonestReplicas().subtract(running),
        log.getRefusalCounts(),
        chain.getTipHeight(),
        exclusions.getHistory(),
        List.copyOf(exclusions.getOffenses().keySet()),
        timelines);
  }

  /** Returns whether the last epoch has a checkpoint, or enough running honest seats for one. */
  private boolean isCheckpointExpected(EpochHistory history, BankSet running, int referenceReplica)
      throws IOException {

    StatusSample lastSample = input.records().getStatusFile(referenceReplica).readLastSample();
    return history.getCommittee().getCheckpointRule().isSufficient(running)
        || Objects.requireNonNull(lastSample).checkpointHeight()
            > history.getStartHeader(history.getEpoch()).height();
  }

  private void checkAudit(BankSet running) throws IOException {
    for (int replica : running.toArray()) {
      verdicts.checkCase(
          Promise.AUDIT_PASSES,
          !timelines.get(replica).getSamples().getLast().hasSignatureGap(),
          () -> "replica " + replica + " ends without the signatures of some entries");
    }
    List<AuditStep> steps = AuditStep.readFile(input.records().getAuditFile());
    verdicts.checkCase(Promise.AUDIT_PASSES, !steps.isEmpty(), () -> "no log was audited");
    for (AuditStep step : steps) {
      verdicts.checkCase(
          Promise.AUDIT_PASSES, step.isPassed(), () -> step.command() + ": " + step.output());
    }
  }

  private void checkFeeds(Scenario scenario, BankSet servedBanks, FaultBounds bounds) {
    for (int bank : scenario.getSavedFeedBanks().intersect(servedBanks).toArray()) {
      FeedCheck savedFeed = log.getFeed(bank, false);
      savedFeed.checkEvents(feedExpectation, log.getFirstReceipts(), verdicts);
      new FeedLag(log.listFeeds(), log.getFirstReceipts())
          .checkCatchUp(
              savedFeed, scenario.scaleTimeout(FeedLag.CATCH_UP_TIMEOUT_MICROS), verdicts);
      if (scenario.getFinalFeedBanks().contains(bank)) {
        FeedCheck finalFeed = log.getFeed(bank, true);
        finalFeed.checkEvents(feedExpectation, log.getFirstReceipts(), verdicts);
        finalFeed.checkReversals(
            savedFeed, log.getTransfers(), epoch -> bounds.wasOnLostBranch(bank, epoch), verdicts);
      }
    }
  }

  private LedgerReplay replayHistory(HistoryCheck histories, FaultBounds bounds)
      throws IOException {
    ChainExport chain = histories.getReferenceChain();
    ConflictCheck conflicts =
        new ConflictCheck(input.getHonestReplicas(), timelines, log.getFirstReceipts(), verdicts);
    List<TrafficRecord.BalanceRead> reads =
        log.getReads().stream()
            .filter(read -> input.getHonestReplicas().contains(read.replica()))
            .toList();
    reads.forEach(read -> conflicts.checkRead(read, bounds));
    LedgerReplay replay =
        new LedgerReplay(
            input.shape(), log.getTransfers(), chain, reads, bounds, conflicts, verdicts);
    ExportedBlock.readFile(
        input.records().getBlockFile(histories.getReferenceReplica()),
        block -> {
          replay.executeBlock(input.omitCostlyEntries(block));
          sameViews.addBlock(block);
          divergence.addBlock(block);
          cost.addBlock(block);
          feedExpectation.addBlock(block);
        });
    replay.checkRemainingReads();
    conflicts.checkReplays(replay.getLastReplayHeights(), reads);
    cost.addProofs(chain);
    histories.checkTips(replay.getLastTransferHeight());
    return replay;
  }

  /**
   * With two successors there is no history to compare with, and every honest replica must stop.
   */
  private void checkStop(BankSet running) {
    verdicts.retainPromises(
        EnumSet.of(
            Promise.EXCLUSION_HAS_PROOF,
            Promise.CONFLICT_REFUSES_WRITES,
            Promise.REFUSALS_ARE_RETRYABLE,
            Promise.RECORDS_ARE_COMPLETE));
    for (int replica : running.toArray()) {
      StatusSample last = timelines.get(replica).getSamples().getLast();
      verdicts.checkCase(
          Promise.CONFLICT_REFUSES_WRITES,
          last.isFrozen() && last.isStale(),
          () ->
              "an epoch has two successors, and replica %d ends with state=%s"
                  .formatted(replica, last.state()));
    }
  }

  private void checkLiveness(BankSet running) {
    log.getTransfers()
        .visitTransfersInParallel(
            transfer ->
                verdicts.checkCase(
                    Promise.EVERY_TRANSFER_IS_SAVED,
                    transfer.getSavedMicros() != 0,
                    () ->
                        String.format(
                            Locale.ROOT,
                            "%s, sent at %.3f s, has no receipt; %s",
                            transfer,
                            window.toEventSeconds(transfer.getSentMicros()),
                            transfer.getHeight() == 0
                                ? "it is not in the history"
                                : "it is at height " + transfer.getHeight())));
    for (int replica : input.getHonestReplicas().toArray()) {
      StallCheck.checkTimeline(input, replica, timelines.get(replica), verdicts);
    }
    for (int replica : running.toArray()) {
      List<StatusSample> samples = timelines.get(replica).listSamplesFrom(window.finishMicros());
      StatusSample first = samples.getFirst();
      verdicts.checkCase(
          Promise.HONEST_REPLICAS_RECOVER,
          samples.stream().anyMatch(StatusSample::isHealthy),
          () ->
              "replica %d ends with state=%s, signing=%s, lowestHeight=%d"
                  .formatted(replica, first.state(), first.isSigning(), first.lowestHeight()));
    }
  }
}
