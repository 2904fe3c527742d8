package org.zinnia.simulator.invariant;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.zinnia.ledger.api.Account;
import org.zinnia.protocol.block.FullBlock;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.committee.Genesis;
import org.zinnia.protocol.entry.Batch;
import org.zinnia.protocol.entry.EntryContent;
import org.zinnia.protocol.entry.EntryKey;
import org.zinnia.protocol.entry.GatewayLimits;
import org.zinnia.protocol.entry.Horizon;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.entry.Outcome;
import org.zinnia.protocol.epoch.DisplacedSegment;
import org.zinnia.protocol.epoch.EpochRecord;
import org.zinnia.simulator.world.ClusterOptions;
import org.zinnia.simulator.world.Host;

/**
 * Recomputes the balances of a history and the verdicts on its ids and references, independently of
 * the ledger module.
 */
final class LedgerModel {
  private static final UUID NIL_REFERENCE = new UUID(0, 0);

  private record Reference(int bank, UUID value) {}

  private final ClusterOptions options;
  private final HorizonModel horizon;
  private final Map<Long, Long> balances = new TreeMap<>();

  /** The highest limit that any bank has approved. */
  private final Map<Long, Long> creditLimits = new TreeMap<>();

  private final Map<EntryKey, Long> usedHeights = new HashMap<>();
  private final Map<Reference, Long> paidHeights = new HashMap<>();
  private final Set<Integer> readOnlyGateways = new HashSet<>();

  /** The banks that have not completed their import. */
  private final Set<Integer> importingBanks = new HashSet<>();

  LedgerModel(ClusterOptions options, Genesis genesis) {
    this.options = options;
    horizon = new HorizonModel(options, genesis.getRetention());
    for (Genesis.AccountRange range : genesis.accounts()) {
      for (int index = 0; index < range.count(); index++) {
        balances.put(range.firstAccountId() + index, range.balance());
      }
    }
  }

  /** {@code headers} gives the header of a displaced block. */
  void beginEpoch(EpochRecord record, Function<BlockId, BlockHeader> headers) {
    if (record.blockProof().header().isLegacy()) {
      return;
    }
    BlockHeader winner = record.decision().winner();
    long latestMillis = winner.timestampMillis();
    for (DisplacedSegment segment : record.decision().displaced()) {
      BlockId id = segment.tip();
      while (segment.forkHeight() >= horizon.getForgottenHeight()
          && id.height() > segment.parentHeight()) {
        BlockHeader header = headers.apply(id);
        if (header.resultCount() > 0) {
          latestMillis = Math.max(latestMillis, header.timestampMillis());
        }
        id = header.getParentId();
      }
    }
    horizon.beginEpoch(winner, latestMillis);
  }

  void applyBlock(FullBlock block) {
    BlockHeader header = block.getHeader();
    if (header.height() == 1 && header.isLegacy()) {
      IntStream.range(0, options.replicaCount()).forEach(importingBanks::add);
    }
    byte[] outcomes = block.getOutcomes();
    int position = 0;
    for (Batch batch : block.batches()) {
      for (int index = 0; index < batch.getEntryCount(); index++) {
        Outcome outcome = Outcome.fromCode(outcomes[position++]);
        if (outcome == Outcome.SKIPPED_WRONG_EPOCH) {
          continue;
        }
        EntryContent content = batch.getContent(index);
        boolean isSigned = !header.hasFlag(BlockHeader.REPLAY) && !block.isContentOnly();
        String error =
            isSigned && !content.id().isSequence()
                ? findHorizonError(header, batch.getHorizon(index), outcome)
                : null;
        checkEntry(header, content, outcome, error);
        checkEntry(
            header,
            content,
            outcome,
            outcome.isSkipped()
                ? findSkipError(header, content, outcome)
                : findResultError(header, content, outcome));
        if (!outcome.isSkipped()) {
          applyResult(header, content, outcome);
        }
      }
    }
    horizon.applyBlock(header);
  }

  void checkBalances(Host host) {
    balances.forEach(
        (accountId, balance) -> {
          Account account = host.getReplica().readAccount(accountId).account();
          Invariant.LEDGER_IS_CORRECT.check(
              options,
              account != null && account.balance() == balance,
              () -> "%s reads %s, expected balance=%d".formatted(host, account, balance));
        });
  }

  private void checkEntry(
      BlockHeader header, EntryContent content, Outcome outcome, @Nullable String error) {
    Invariant.LEDGER_IS_CORRECT.check(
        options,
        error == null,
        () ->
            "%s has outcome=%s at height=%d, but %s; forgottenHeight=%d, balances=%s"
                .formatted(
                    content,
                    outcome,
                    header.height(),
                    error,
                    horizon.getForgottenHeight(),
                    balances));
  }

  private @Nullable String findHorizonError(BlockHeader header, Horizon signed, Outcome outcome) {
    boolean isValid = horizon.isValidHorizon(signed, header.timestampMillis());
    return (isValid ? outcome == Outcome.SKIPPED_WRONG_HORIZON : !outcome.isSkipped())
        ? "its group has horizonHeight=%d and expiryMillis=%d"
            .formatted(signed.height(), signed.expiryMillis())
        : null;
  }

  private @Nullable String findSkipError(
      BlockHeader header, EntryContent content, Outcome outcome) {
    boolean isReplay = header.hasFlag(BlockHeader.REPLAY);
    return switch (outcome) {
      case SKIPPED_ID_USED -> isUsed(content) ? null : "its id is unused";
      case SKIPPED_REFERENCE_UNPAID ->
          isReplay && !isPaid(content) ? null : "it is no replayed entry with an unpaid reference";
      case SKIPPED_NOT_AUTHORIZED ->
          isReplay || !isAuthorized(content) ? null : "its gateway may send it";
      case SKIPPED_WRONG_IMPORT_PHASE ->
          isInPhase(content) ? "its bank is in the phase for it" : null;
      default -> null;
    };
  }

  /** A replay repeats an earlier rejection even if its cause has ended. */
  private @Nullable String findResultError(
      BlockHeader header, EntryContent content, Outcome outcome) {
    boolean isReplay = header.hasFlag(BlockHeader.REPLAY);
    if (isUsed(content)) {
      return "its id is used at height " + usedHeights.get(content.getKey());
    }
    if (!header.isLegacy() && !isReplay && !(isAuthorized(content) && isInPhase(content))) {
      return "its gateway may not send it";
    }
    if (!(content.operation() instanceof Operation.Transfer transfer)) {
      boolean isCancel = content.operation().equals(new Operation.Cancel());
      return isCancel && outcome != Outcome.CANCELLED ? "it is a cancel" : null;
    }
    boolean isDuplicate = outcome == Outcome.REJECTED_DUPLICATE_REPAYMENT;
    if (!content.id().isSequence() && isDuplicate != isPaid(content)) {
      if (isDuplicate || outcome == Outcome.APPLIED || !isReplay) {
        return isDuplicate ? "its reference is unpaid" : "its reference is paid";
      }
    }
    long balance = balances.getOrDefault(transfer.debitAccount(), 0L);
    long creditLimit = creditLimits.getOrDefault(transfer.debitAccount(), 0L);
    if (outcome == Outcome.APPLIED && balance + creditLimit < transfer.amount()) {
      return "it lacks funds";
    }
    return outcome == Outcome.REJECTED_INSUFFICIENT_FUNDS
            && !isReplay
            && balance >= transfer.amount()
        ? "it has funds"
        : null;
  }

  private void applyResult(BlockHeader header, EntryContent content, Outcome outcome) {
    usedHeights.put(content.getKey(), header.height());
    int bank = Ids.getGatewayBank(content.gatewayId());
    if (outcome != Outcome.APPLIED) {
      return;
    }
    switch (content.operation()) {
      case Operation.Transfer transfer -> {
        balances.merge(transfer.debitAccount(), -transfer.amount(), Long::sum);
        balances.merge(transfer.creditAccount(), transfer.amount(), Long::sum);
        if (!transfer.reference().equals(NIL_REFERENCE)) {
          paidHeights.put(new Reference(bank, transfer.reference()), header.height());
        }
      }
      case Operation.ApproveCreditLimit approval ->
          creditLimits.merge(approval.accountId(), approval.creditLimit(), Math::max);
      case Operation.LimitGateway(int gatewayId, GatewayLimits limits) -> {
        readOnlyGateways.remove(gatewayId);
        if (limits.role() == GatewayLimits.Role.READ_ONLY) {
          readOnlyGateways.add(gatewayId);
        }
      }
      case Operation.ApproveRetention approval -> horizon.applyApproval(header, approval);
      case Operation.CompleteImport _ -> importingBanks.remove(bank);
      default -> {}
    }
  }

  /** A sequence number is never forgotten. */
  private boolean isUsed(EntryContent content) {
    return usedHeights.getOrDefault(content.getKey(), 0L)
        > (content.id().isSequence() ? 0 : horizon.getForgottenHeight());
  }

  private boolean isPaid(EntryContent content) {
    return content.operation() instanceof Operation.Transfer transfer
        && paidHeights.getOrDefault(
                new Reference(Ids.getGatewayBank(content.gatewayId()), transfer.reference()), 0L)
            > horizon.getForgottenHeight();
  }

  private boolean isAuthorized(EntryContent content) {
    return content.id().isSequence() == (Ids.getGatewayIndex(content.gatewayId()) == 0)
        && !readOnlyGateways.contains(content.gatewayId());
  }

  private boolean isInPhase(EntryContent content) {
    return content.id().isSequence()
        || (content.operation() instanceof Operation.Import)
            == importingBanks.contains(Ids.getGatewayBank(content.gatewayId()));
  }
}
