package org.zinnia.ledger.replay;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.zinnia.ledger.state.Allowance;
import org.zinnia.ledger.state.Bank;
import org.zinnia.ledger.state.Gateway;
import org.zinnia.ledger.state.LedgerState;
import org.zinnia.protocol.block.FullBlock;
import org.zinnia.protocol.entry.Batch;
import org.zinnia.protocol.entry.GatewayLimits;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.entry.Outcome;
import org.zinnia.protocol.receipt.BankControls;

/**
 * The suspensions and gateway limits that the winner set between a fork and its attested block.
 * They may be final, so they apply even to the transfers of a commit-certified segment. The
 * winner's limits also replace those that a branch got from an admin key which the winner has
 * replaced for good.
 */
final class AttestedControls {
  private record Change(long height, GatewayLimits limits) {}

  private final DisplacedBlocks blocks;
  private final LedgerState state;

  /** By gateway, its last change of limits at or below the attested block. */
  private final Map<Integer, Change> changes = new HashMap<>();

  /** The gateways whose limits changed again later, so that only a block has the attested ones. */
  private final Set<Integer> unresolvedIds = new HashSet<>();

  /** By gateway. After {@link #applyIndex} it has only those with backdated limits. */
  private final Map<Integer, GatewayLimits> winnerLimits = new HashMap<>();

  /** By segment index and gateway id. Each segment can use a period limit in full. */
  private final Map<Long, Allowance> allowances = new HashMap<>();

  private long unreadHeight;
  private long lowestHeight;

  /** {@code state} must be that of the winner. */
  AttestedControls(DisplacedBlocks blocks, LedgerState state) {
    this.blocks = blocks;
    this.state = state;
    unreadHeight = blocks.getAttestedHeight();
    lowestHeight = unreadHeight;
    long forkHeight = blocks.getLowestForkHeight();
    for (Bank bank : state.getBanks()) {
      for (Gateway gateway : bank.listGateways()) {
        Allowance allowance = gateway.getAllowance();
        winnerLimits.put(gateway.getId(), allowance.getLimits());
        if (allowance.getHeight() > unreadHeight) {
          unresolvedIds.add(gateway.getId());
        } else if (allowance.getHeight() > forkHeight) {
          changes.put(gateway.getId(), new Change(allowance.getHeight(), allowance.getLimits()));
        }
      }
    }
  }

  /** Call this once, when {@code index} has all displaced blocks. */
  void applyIndex(ReplayIndex index, Set<Integer> backdatedGatewayIds) {
    winnerLimits.keySet().retainAll(backdatedGatewayIds);
    backdatedGatewayIds.forEach(
        gatewayId -> winnerLimits.putIfAbsent(gatewayId, GatewayLimits.INITIAL));
    unresolvedIds.removeIf(gatewayId -> index.findLowestForkHeight(gatewayId) >= unreadHeight);
    for (int gatewayId : unresolvedIds) {
      lowestHeight = Math.min(lowestHeight, index.findLowestForkHeight(gatewayId));
    }
  }

  /** Valid after {@link #applyIndex}. Usually no block of the winner is needed. */
  boolean isComplete() {
    return unresolvedIds.isEmpty() || unreadHeight == lowestHeight;
  }

  /**
   * Reads and returns one block of the winner. After a {@link MissingBlockException} it can be
   * repeated.
   */
  FullBlock indexWinnerBlock() {
    long height = unreadHeight;
    FullBlock block = blocks.readCommittedBlock(height);
    unreadHeight--;
    Set<Integer> resolvedIds = new HashSet<>();
    block.visitResults(
        (batch, index, outcome, _) -> {
          if (outcome == Outcome.APPLIED
              && batch.getOperationKind(index) == Operation.LIMIT_GATEWAY
              && batch.getOperation(index)
                  instanceof Operation.LimitGateway(int gatewayId, GatewayLimits limits)
              && unresolvedIds.contains(gatewayId)) {
            changes.put(gatewayId, new Change(height, limits));
            resolvedIds.add(gatewayId);
          }
        });
    unresolvedIds.removeAll(resolvedIds);
    return block;
  }

  /**
   * Returns the outcome of a transfer that they stop, or null. In that case the transfer counts
   * toward its segment's period limit, in the period of its own block.
   */
  @Nullable Outcome admitTransfer(
      Gateway gateway, Batch batch, int index, int blockIndex, boolean hasBackdatedLimits) {
    DisplacedBlocks.Segment segment = blocks.getSegment(blockIndex);
    if (segment.forkHeight() >= blocks.getAttestedHeight()) {
      return null;
    }
    BankControls.Suspension suspension =
        gateway.getBank().findSuspension(blocks.getAttestedHeight());
    if (suspension != null
        && suspension.isSuspended()
        && suspension.height() > segment.forkHeight()) {
      return Outcome.SKIPPED_BANK_SUSPENDED;
    }
    GatewayLimits limits = findLimits(gateway, segment);
    if (limits == null) {
      return null;
    }
    // A transfer that precedes the backdated limits only counts toward the period limit.
    boolean isChecked = isChanged(gateway, segment) || hasBackdatedLimits;
    Allowance allowance =
        allowances.computeIfAbsent(
            (long) segment.index() << Integer.SIZE | gateway.getId(), _ -> new Allowance(limits));
    long amount = batch.getAmount(index);
    long timeMillis = blocks.getTimeMillis(blockIndex);
    Outcome refusal =
        isChecked
            ? allowance.checkTransfer(batch.getDebitAccount(index), amount, state.getAccounts())
            : null;
    if (refusal != null || !limits.hasPeriodLimit()) {
      return refusal;
    }
    if (isChecked && allowance.exceedsPeriodLimit(amount, timeMillis)) {
      return Outcome.REJECTED_LIMIT_EXCEEDED;
    }
    allowance.addAmount(amount, timeMillis, state.getUndoLog());
    state.getUndoLog().addAction(() -> allowance.subtractAmount(amount));
    return null;
  }

  /** Returns whether the limits against which {@link #admitTransfer} checks are read-only. */
  boolean isReadOnly(Gateway gateway, int blockIndex, boolean hasBackdatedLimits) {
    DisplacedBlocks.Segment segment = blocks.getSegment(blockIndex);
    GatewayLimits limits =
        hasBackdatedLimits || isChanged(gateway, segment) ? findLimits(gateway, segment) : null;
    return limits != null && limits.role() == GatewayLimits.Role.READ_ONLY;
  }

  private boolean isChanged(Gateway gateway, DisplacedBlocks.Segment segment) {
    Change change = changes.isEmpty() ? null : changes.get(gateway.getId());
    return change != null && change.height > segment.forkHeight();
  }

  /** Returns null if the winner's limits do not concern the segment. */
  private @Nullable GatewayLimits findLimits(Gateway gateway, DisplacedBlocks.Segment segment) {
    GatewayLimits last = winnerLimits.isEmpty() ? null : winnerLimits.get(gateway.getId());
    if (last == null && !isChanged(gateway, segment)) {
      return null;
    }
    Change change = changes.get(gateway.getId());
    return change != null ? change.limits : last;
  }
}
