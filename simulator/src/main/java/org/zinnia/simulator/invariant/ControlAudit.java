package org.zinnia.simulator.invariant;

import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BinaryOperator;
import org.zinnia.protocol.block.FullBlock;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.committee.Committee;
import org.zinnia.protocol.committee.Thresholds;
import org.zinnia.protocol.entry.EntryContent;
import org.zinnia.protocol.entry.GatewayLimits;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.entry.Outcome;
import org.zinnia.protocol.epoch.CommitteeChange;
import org.zinnia.protocol.epoch.Decision;
import org.zinnia.protocol.epoch.EpochHistory;
import org.zinnia.protocol.epoch.EpochRecord;
import org.zinnia.protocol.evidence.Proof;
import org.zinnia.simulator.world.ClusterOptions;
import org.zinnia.simulator.world.MemoryDisk;

/**
 * Checks one history's gateway limits, suspensions, deadlines and resets, independently of the
 * ledger module.
 */
final class ControlAudit {
  private record Period(int gatewayId, int epoch, long startMillis) {}

  private final ClusterOptions options;
  private final EpochHistory history;
  private final Map<EntryContent, Long> savedTimes;
  private final Map<Integer, GatewayLimits> limits = new HashMap<>();
  private final Map<Period, Long> periodAmounts = new HashMap<>();
  private final Map<Operation, Integer> approvalCounts = new HashMap<>();
  private final Map<Integer, Operation.ApproveSuspension> suspensions = new HashMap<>();

  /** The time of the last block that is no replay block. No winner since is earlier. */
  private long lastTimeMillis;

  /**
   * {@code savedTimes} has the earliest time at which a commit-certified displaced block applied an
   * entry.
   */
  ControlAudit(ClusterOptions options, EpochHistory history, Map<EntryContent, Long> savedTimes) {
    this.options = options;
    this.history = history;
    this.savedTimes = savedTimes;
  }

  void checkHistory(MemoryDisk disk) {
    history.getRecords().forEach(this::checkSeats);
    FullBlock block;
    for (long height = 1; (block = disk.getCommittedBlock(height)) != null; height++) {
      BlockHeader header = block.getHeader();
      lastTimeMillis =
          header.hasFlag(BlockHeader.REPLAY) ? lastTimeMillis : header.timestampMillis();
      block.visitResults(
          (batch, index, outcome, _) -> {
            if (outcome == Outcome.APPLIED) {
              applyEntry(batch.getContent(index), header);
            }
          });
    }
  }

  private void checkSeats(EpochRecord record) {
    Decision decision = record.decision();
    Committee committee = history.getCommittee(record.getClosedEpoch());
    CommitteeChange change = decision.change();
    BankSet lostSeats =
        committee
            .getBanks()
            .subtract(history.getCommittee(committee.getEpoch() + 1).getBanks())
            .subtract(committee.findBanks(Proof.collectKeys(decision.proofs())))
            .filter(
                bank ->
                    change == null
                        || change.seats().stream().noneMatch(seat -> seat.bank() == bank));
    boolean hasConsent =
        decision.getBankChanges().keyResets().stream()
            .allMatch(
                reset -> reset.consent() != null || !committee.getBanks().contains(reset.bank()));
    Invariant.RESET_TAKES_NO_SEAT.check(
        options,
        hasConsent && lostSeats.isEmpty(),
        () ->
            "epoch %d ends with hasConsent=%b and lostSeats=%s"
                .formatted(committee.getEpoch(), hasConsent, lostSeats));
  }

  private void applyEntry(EntryContent content, BlockHeader header) {
    switch (content.operation()) {
      case Operation.LimitGateway(int gatewayId, GatewayLimits next) -> {
        GatewayLimits previous = limits.put(gatewayId, next);
        Invariant.CONTROLS_HOLD.check(
            options,
            previous == null || previous.version() < next.version(),
            () -> "%s replaced %s".formatted(next, previous));
      }
      case Operation.ApproveSuspension approval -> countApproval(approval);
      case Operation.Transfer transfer -> checkTransfer(content, transfer, header);
      default -> {}
    }
  }

  /** The quorum grows with the banks, so the suspension that this assumes is the shortest one. */
  private void countApproval(Operation.ApproveSuspension approval) {
    int bankCount = approval.isSuspended() ? history.getBankCount() : options.replicaCount();
    if (approvalCounts.merge(approval, 1, Integer::sum) == Thresholds.getQuorum(bankCount)) {
      suspensions.merge(
          approval.bank(),
          approval,
          BinaryOperator.maxBy(
              Comparator.comparingLong(Operation.ApproveSuspension::versionMillis)));
    }
  }

  /** {@link ReplayAudit} has the limits of a replay. */
  private void checkTransfer(
      EntryContent content, Operation.Transfer transfer, BlockHeader header) {
    boolean isReplay = header.hasFlag(BlockHeader.REPLAY);
    long timeMillis =
        isReplay
            ? Math.min(lastTimeMillis, savedTimes.getOrDefault(content, Long.MAX_VALUE))
            : lastTimeMillis;
    Invariant.DEADLINE_HOLDS.check(
        options,
        transfer.notAfterMillis() == null || timeMillis <= transfer.notAfterMillis(),
        () ->
            "%s is applied at height %d with timeMillis=%d"
                .formatted(content, header.height(), timeMillis));
    if (isReplay) {
      return;
    }
    Operation.ApproveSuspension suspension =
        suspensions.get(Ids.getGatewayBank(content.gatewayId()));
    GatewayLimits current = limits.getOrDefault(content.gatewayId(), GatewayLimits.UNRESTRICTED);
    long periodAmount =
        current.hasPeriodLimit()
            ? periodAmounts.merge(
                new Period(
                    content.gatewayId(),
                    header.epoch(),
                    current.computePeriodStartMillis(timeMillis)),
                transfer.amount(),
                Long::sum)
            : 0;
    Invariant.CONTROLS_HOLD.check(
        options,
        (suspension == null || !suspension.isSuspended())
            && permitsTransfer(current, transfer)
            && periodAmount <= current.periodLimit(),
        () ->
            "%s is applied at height %d with %s, periodAmount=%d and %s"
                .formatted(content, header.height(), current, periodAmount, suspension));
  }

  static boolean permitsTransfer(GatewayLimits limits, Operation.Transfer transfer) {
    return limits.role() != GatewayLimits.Role.READ_ONLY
        && limits.containsAccount(transfer.debitAccount())
        && transfer.amount() <= Math.min(limits.transferLimit(), limits.periodLimit());
  }
}
