package org.zinnia.testbed.check;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.IntFunction;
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
  private final NavigableMap<Integer, Long> resumeMicrosByEpoch = new TreeMap<>();
  private final NavigableMap<TrafficRecord.CertifiedBlock, Long> firstReceiptMicros =
      new TreeMap<>(
          Comparator.comparingInt(TrafficRecord.CertifiedBlock::epoch)
              .thenComparingLong(block -> block.id().height()));
  private final SameViewDetector sameViews = new SameViewDetector();
  private final DivergenceCounter divergence = new DivergenceCounter();
  private final FeedLag feedLag = new FeedLag();
  private final GatewayLog log;
  private final RunWindow window;
  private final TrafficFigures traffic;
  private final FinalityFigures finality;
  private long evidenceBytes;
  private long signedEntryCount;
  private long signedResultCount;
  private long groupCount;

  private PromiseChecker(CheckInput input) throws IOException {
    this.input = input;
    for (int replica = 0; replica < input.shape().replicaCount(); replica++) {
      timelines.add(input.readTimeline(replica));
    }
    log = new GatewayLog(input, verdicts);
    window = log.getWindow();
    traffic = new TrafficFigures(window, input);
    finality = new FinalityFigures(input, window);
  }

  /** Throws {@link InvalidDataException} if records are missing or unreadable. */
  public static CheckResult checkRun(CheckInput input) throws IOException {
    return new PromiseChecker(input).checkPromises();
  }

  private CheckResult checkPromises() throws IOException {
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
    log.visitRecords(this::noteRecordTime);
    FaultBounds bounds = new FaultBounds(input, exclusions.getHistory(), window, timelines);
    RepeatCheck repeats =
        new RepeatCheck(log.getTransfers(), replayHistory(histories, bounds), bounds, verdicts);
    ReceiptCheck receipts = new ReceiptCheck(log, chain, exclusions.getHistory(), bounds, verdicts);
    log.visitRecords(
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
      checkFeeds(input.scenario(), running.union(exclusions.getExcludedReplicas()), chain, bounds);
      if (input.scenario().isAudited()) {
        checkAudit(running);
      }
    }
    if (bounds.isBeyondFinalityBound(histories.findEpochWithTwoSuccessors())) {
      checkStop(running);
    }
    List<StatusTimeline> honestTimelines =
        Arrays.stream(input.getHonestReplicas().toArray()).mapToObj(timelines::get).toList();
    traffic.addTransfers(log.getTransfers(), listProgressMicros());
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
            resumeMicrosByEpoch,
            receipts.getLastReplacementMicros(),
            feedLag.findCurrentMicros(log.listFeeds())),
        finality,
        CatchUpFigures.computeFigures(input, window, timelines, divergence),
        seatChanges.listPauseSeconds(resumeMicrosByEpoch),
        computeCost(honestTimelines),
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

  private void noteRecordTime(TrafficRecord record) {
    switch (record) {
      case TrafficRecord.Saved saved -> noteReceiptTime(saved);
      case TrafficRecord.Finalized finalized -> traffic.addFinalReceipt(finalized);
      case TrafficRecord.FinalityStatus status -> finality.addStatus(status);
      default -> {}
    }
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

  private void checkFeeds(
      Scenario scenario, BankSet servedBanks, ChainExport chain, FaultBounds bounds) {
    for (int bank : scenario.getSavedFeedBanks().intersect(servedBanks).toArray()) {
      FeedCheck savedFeed = log.getFeed(bank, false);

      savedFeed.checkEvents(input.shape(), log.getTransfers(), chain, verdicts);
      if (scenario.getFinalFeedBanks().contains(bank)) {
        FeedCheck finalFeed = log.getFeed(bank, true);
        finalFeed.checkEvents(input.shape(), log.getTransfers(), chain, verdicts);
        finalFeed.checkReversals(
            savedFeed, log.getTransfers(), epoch -> bounds.wasOnLostBranch(bank, epoch), verdicts);
      }
    }
  }

  private void noteReceiptTime(TrafficRecord.Saved saved) {
    finality.addReceipt(saved);
    firstReceiptMicros.merge(saved.block(), saved.timeMicros(), Math::min);
    TransferTable.Row transfer =
        log.getTransfers().findTransfer(saved.gateway(), saved.orderNumber());
    feedLag.addReceipt(saved);
    if (transfer != null
        && (transfer.getSavedMicros() == 0 || saved.timeMicros() < transfer.getSavedMicros())) {
      transfer.setSavedMicros(saved.timeMicros());
      if (saved.block().epoch() > 0 && !saved.block().isReplay()) {
        resumeMicrosByEpoch.merge(saved.block().epoch(), saved.timeMicros(), Math::min);
      }
    }
  }

  /** Returns the time of each first receipt that came before those of all higher blocks. */
  private List<Long> listProgressMicros() {
    List<Long> times = new ArrayList<>();
    for (long timeMicros : firstReceiptMicros.descendingMap().values()) {
      if (times.isEmpty() || timeMicros < times.getLast()) {
        times.add(timeMicros);
      }
    }
    return times;
  }

  private LedgerReplay replayHistory(HistoryCheck histories, FaultBounds bounds)
      throws IOException {
    ChainExport chain = histories.getReferenceChain();
    ConflictCheck conflicts = new ConflictCheck(input.getHonestReplicas(), timelines, verdicts);
    List<TrafficRecord.Read> reads =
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
          addBlockCost(block);
        });
    replay.checkRemainingReads();
    conflicts.checkReplays(replay.getLastReplayHeights(), reads);
    evidenceBytes += chain.getAllProofs().stream().mapToInt(proof -> proof.encode().length).sum();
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
        .visitTransfers(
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

  private void addBlockCost(ExportedBlock block) {
    if (window.isMeasured(block.header().timestampMillis() * 1000)) {
      evidenceBytes += block.evidenceBytes();
      signedEntryCount += block.signedEntryCount();
      signedResultCount += block.groupCount() > 0 ? block.results().size() : 0;
      groupCount += block.groupCount();
    }
  }

  private List<ProcessFigures> readUsage(int[] indexes, IntFunction<Path> getFile)
      throws IOException {
    List<ProcessFigures> processes = new ArrayList<>();
    for (int index : indexes) {
      processes.add(ProcessFigures.readFile(index, getFile.apply(index), window));
    }
    processes.removeIf(process -> process.samples().isEmpty());
    return processes;
  }

  private CheckResult.Cost computeCost(List<StatusTimeline> honestTimelines) throws IOException {
    return new CheckResult.Cost(
        honestTimelines.stream()
            .mapToLong(
                timeline ->
                    timeline.sumIncrease(
                        sample -> sample.usage().cpuMicros(),
                        window.warmupEndMicros(),
                        window.loadEndMicros()))
            .filter(cpuMicros -> cpuMicros > 0)
            .average()
            .orElse(0),
        log.getCpuMicros(),
        honestTimelines.stream()
            .flatMap(timeline -> timeline.getSamples().stream())
            .mapToLong(sample -> sample.usage().peakResidentBytes())
            .max()
            .orElse(0),
        evidenceBytes,
        (double) signedEntryCount / (double) Math.max(1, groupCount),
        (double) signedEntryCount / (double) Math.max(1, signedResultCount),
        readUsage(input.getHonestReplicas().toArray(), input.records()::getUsageFile),
        readUsage(
            log.getStarts().stream()
                .mapToInt(TrafficRecord.Started::shardIndex)
                .distinct()
                .sorted()
                .toArray(),
            input.records()::getShardUsageFile));
  }
}
