package org.zinnia.ledger.replay;

import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.zinnia.ledger.api.RuleVersion;
import org.zinnia.ledger.execution.BlockExecutor;
import org.zinnia.ledger.state.Gateway;
import org.zinnia.ledger.state.LedgerState;
import org.zinnia.protocol.block.FullBlock;
import org.zinnia.protocol.entry.Batch;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.entry.Outcome;

/**
 * Decides whose keys, revocations, suspensions and limits apply to a displaced entry, except under
 * {@link RuleVersion#ORIGINAL}.
 *
 * <p>A commit-certified segment has its own branch's authority, because attackers can copy any
 * admin entry to the winner. Only the winner's changes up to its attested block, which may be
 * final, take precedence. Any other segment is checked against the present state, because one
 * leader can hide a prepared block.
 */
public final class ReplayAuthority {
  private final ReplayIndex replayIndex;
  private final DisplacedBlocks blocks;
  private final LedgerState state;
  private final BlockExecutor executor;
  private final BranchKeys branchKeys;
  private final AttestedControls attestedControls;

  /**
   * The gateways whose revocation applies to commit-certified segments. Until {@link #isComplete}
   * it also has those that the winner revoked above its attested block.
   */
  private final Set<Integer> attestedRevocations = new HashSet<>();

  /** The winner's later revocations have been removed from that set above this height. */
  private long unreadHeight;

  /** No revocation at or below this height needs to be removed. */
  private long lowestHeight;

  private boolean isIndexApplied;

  /** {@code state} must be that of the winner. */
  public ReplayAuthority(ReplayIndex replayIndex, LedgerState state, BlockExecutor executor) {
    this.replayIndex = replayIndex;
    blocks = replayIndex.getBlocks();
    this.state = state;
    this.executor = executor;
    branchKeys = new BranchKeys(blocks, state);
    attestedControls = new AttestedControls(blocks, state);
    unreadHeight = blocks.getWinnerHeight();
    lowestHeight = unreadHeight;
    state.getBanks().stream()
        .flatMap(bank -> bank.listGateways().stream())
        .filter(Gateway::isRevoked)
        .forEach(gateway -> attestedRevocations.add(gateway.getId()));
  }

  public boolean isComplete() {
    return isIndexApplied && unreadHeight == lowestHeight && attestedControls.isComplete();
  }

  /**
   * Completes the index, and then reads the winner's blocks, of which it usually needs none.
   * Returns the block that it read, or null. After a {@link MissingBlockException} it can be
   * repeated.
   */
  public @Nullable FullBlock indexNextBlock() {
    if (!replayIndex.isComplete()) {
      return replayIndex.indexNextBlock();
    }
    if (isIndexApplied) {
      return indexWinnerBlock();
    }
    applyIndex(replayIndex);
    isIndexApplied = true;
    return null;
  }

  private void applyIndex(ReplayIndex index) {
    index
        .getKeyChanges()
        .forEach(
            change ->
                branchKeys.addOperation(change.address(), change.adminId(), change.operation()));
    attestedControls.applyIndex(
        index,
        blocks.getRules() == RuleVersion.VERSION_2
            ? Set.of()
            : branchKeys.collectBackdatedGatewayIds());
    for (int gatewayId : attestedRevocations) {
      lowestHeight =
          Math.min(
              lowestHeight,
              Math.max(index.findLowestForkHeight(gatewayId), blocks.getAttestedHeight()));
    }
  }

  private FullBlock indexWinnerBlock() {
    if (!attestedControls.isComplete()) {
      return attestedControls.indexWinnerBlock();
    }
    FullBlock block = blocks.readCommittedBlock(unreadHeight);
    unreadHeight--;
    block.visitResults(
        (batch, index, outcome, _) -> {
          if (outcome == Outcome.APPLIED
              && batch.getOperationKind(index) == Operation.REVOKE_GATEWAY
              && batch.getOperation(index) instanceof Operation.RevokeGateway(int gatewayId)) {
            attestedRevocations.remove(gatewayId);
          }
        });
    return block;
  }

  /** Returns whether the key that signed the entry on its branch may send it now. */
  public boolean isAuthorized(Gateway gateway, Batch batch, int index, long address) {
    if (!gateway.isAdmin()) {
      return branchKeys.hasSameKey(gateway, address);
    }
    BranchKeys.BranchKey signer = branchKeys.findAdminKey(gateway, address);
    int kind = batch.getOperationKind(index);
    return signer.key().equals(gateway.getKey())
        || (isCommitted(address)
            && kind != Operation.ROTATE_ADMIN_KEY
            && !(isApproval(kind) && signer.lacksAttestedChange()));
  }

  /** Returns whether the limits that apply to the entry have the role {@code READ_ONLY}. */
  boolean isReadOnly(Gateway gateway, long address) {
    return isCommitted(address)
        ? attestedControls.isReadOnly(
            gateway,
            ReplayBlock.getBlockIndex(address),
            branchKeys.hasBackdatedLimits(gateway, address))
        : gateway.isReadOnly();
  }

  public boolean isRevoked(Gateway gateway, long address) {
    return (gateway.isRevoked()
            && (!isCommitted(address) || attestedRevocations.contains(gateway.getId())))
        || (blocks.getRules() == RuleVersion.VERSION_2
            && branchKeys.hasBackdatedLimits(gateway, address));
  }

  /**
   * Returns the outcome of a transfer that a suspension, its deadline or a limit stops, and null
   * for any other entry. A deferred transfer preceded the changes that the first pass replayed
   * after it.
   */
  public @Nullable Outcome checkTransfer(
      Gateway gateway, Batch batch, int index, long address, boolean isFirstPass) {
    if (!isCommitted(address)) {
      return isFirstPass
          ? executor.checkTransfer(gateway, batch, index)
          : executor.checkPeriodLimit(gateway, batch, index);
    }
    return isFirstPass && batch.isTransfer(index)
        ? attestedControls.admitTransfer(
            gateway,
            batch,
            index,
            ReplayBlock.getBlockIndex(address),
            branchKeys.hasBackdatedLimits(gateway, address))
        : null;
  }

  /**
   * Revokes the gateway that an entry has just registered or limited, unless the entry's admin key
   * is the present one. Executing the block again gives the same {@link #attestedRevocations}, so
   * that needs no undo.
   */
  public void restrictGrant(Gateway admin, Batch batch, int index, Outcome outcome, long address) {
    BranchKeys.BranchKey signer = branchKeys.findAdminKey(admin, address);
    if (outcome.isSkipped() || signer.key().equals(admin.getKey())) {
      return;
    }
    Operation operation = batch.getOperation(index);
    if (operation instanceof Operation.LimitGateway limit) {
      executor.revokeGateway(state.getGateway(limit.gatewayId()));
    } else if (outcome == Outcome.APPLIED
        && operation instanceof Operation.RegisterGateway registration) {
      executor.revokeGateway(state.getGateway(registration.gatewayId()));
      if (signer.lacksAttestedChange()) {
        attestedRevocations.add(registration.gatewayId());
      }
    }
  }

  /** {@link Operation.CompleteImport} counts as one: a premature one lets old keys pay again. */
  private boolean isApproval(int kind) {
    return switch (kind) {
      case Operation.APPROVE_FUNDING_ACCOUNT,
          Operation.APPROVE_SUSPENSION,
          Operation.APPROVE_CREDIT_LIMIT,
          Operation.APPROVE_DEADLINES ->
          true;
      case Operation.APPROVE_RETENTION,
          Operation.APPROVE_ACCOUNT_LIMIT,
          Operation.COMPLETE_IMPORT ->
          !blocks.getRules().isLegacy();
      default -> false;
    };
  }

  private boolean isCommitted(long address) {
    return blocks.getSegment(ReplayBlock.getBlockIndex(address)).isCommitted();
  }
}
