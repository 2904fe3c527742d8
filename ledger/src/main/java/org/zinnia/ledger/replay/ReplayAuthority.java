package org.zinnia.ledger.replay;

import java.util.HashSet;
import java.util.Set;
import org.zinnia.ledger.execution.BlockExecutor;
import org.zinnia.ledger.state.Gateway;
import org.zinnia.ledger.state.LedgerState;
import org.zinnia.protocol.block.FullBlock;
import org.zinnia.protocol.entry.Batch;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.entry.Outcome;

/**
 * Decides whose keys and revocations apply to a displaced entry, under {@link RuleVersion#CURRENT}.
 *
 * <p>A commit-certified segment has its own branch's authority, because attackers can copy any
 * admin entry to the winner. Only the winner's changes up to its attested block, which may be
 * final, take precedence. Any other segment is checked against the present state, because one
 * leader can hide a prepared block.
 */
final class ReplayAuthority {
  private final DisplacedBlocks blocks;
  private final LedgerState state;
  private final BlockExecutor executor;
  private final BranchKeys branchKeys;

  /**
   * The gateways whose revocation applies to commit-certified segments. Until {@link #isComplete}
   * it also has those that the winner revoked above its attested block.
   */
  private final Set<Integer> attestedRevocations = new HashSet<>();

  /** The winner's later revocations have been removed from that set above this height. */
  private long unreadHeight;

  /** No revocation at or below this height needs to be removed. */
  private long lowestHeight;

  /** {@code state} must be that of the winner. */
  ReplayAuthority(DisplacedBlocks blocks, LedgerState state, BlockExecutor executor) {
    this.blocks = blocks;
    this.state = state;
    this.executor = executor;
    branchKeys = new BranchKeys(blocks, state);
    unreadHeight = blocks.getWinnerHeight();
    lowestHeight = unreadHeight;
    state.getBanks().stream()
        .flatMap(bank -> bank.listGateways().stream())
        .filter(Gateway::isRevoked)
        .forEach(gateway -> attestedRevocations.add(gateway.getId()));
  }

  /** Call this once, when {@code index} has all displaced blocks. */
  void applyIndex(ReplayIndex index) {
    index
        .getKeyChanges()
        .forEach(
            change ->
                branchKeys.addOperation(change.address(), change.adminId(), change.operation()));
    for (int gatewayId : attestedRevocations) {
      lowestHeight =
          Math.min(
              lowestHeight,
              Math.max(index.findLowestForkHeight(gatewayId), blocks.getAttestedHeight()));
    }
  }

  /** Valid after {@link #applyIndex}. Usually no block of the winner is needed. */
  boolean isComplete() {
    return unreadHeight == lowestHeight;
  }

  /**
   * Reads and returns one block of the winner. After a {@link MissingBlockException} it can be
   * repeated.
   */
  FullBlock indexWinnerBlock() {
    FullBlock block = blocks.readCommittedBlock(unreadHeight);
    unreadHeight--;
    block.visitResults(
        (batch, index, outcome, _) -> {
          if (outcome == Outcome.APPLIED
              && batch.getOperationKind(index) == Operation.REVOKE_GATEWAY
              && batch.getEntry(index).content().operation()
                  instanceof Operation.RevokeGateway(int gatewayId)) {
            attestedRevocations.remove(gatewayId);
          }
        });
    return block;
  }

  /** Returns whether the key that signed the entry on its branch may send it now. */
  boolean isAuthorized(Gateway gateway, Batch batch, int index, long address) {
    if (!gateway.isAdmin()) {
      return branchKeys.hasSameKey(gateway, address);
    }
    BranchKeys.BranchKey signer = branchKeys.findAdminKey(gateway, address);
    int kind = batch.getOperationKind(index);
    return signer.key().equals(gateway.getKey())
        || (isCommitted(address)
            && kind != Operation.ROTATE_ADMIN_KEY
            && !(kind == Operation.APPROVE_FUNDING_ACCOUNT && signer.lacksAttestedChange()));
  }

  boolean isRevoked(Gateway gateway, long address) {
    return gateway.isRevoked()
        && (!isCommitted(address) || attestedRevocations.contains(gateway.getId()));
  }

  /**
   * Revokes the gateway that an applied entry has just registered, unless the entry's admin key is
   * the present one. Executing the block again gives the same result, so this needs no undo.
   */
  void restrictGrant(Gateway admin, Operation operation, long address) {
    BranchKeys.BranchKey signer = branchKeys.findAdminKey(admin, address);
    if (operation instanceof Operation.RegisterGateway registration
        && !signer.key().equals(admin.getKey())) {
      executor.revokeGateway(state.getGateway(registration.gatewayId()));
      if (signer.lacksAttestedChange()) {
        attestedRevocations.add(registration.gatewayId());
      }
    }
  }

  private boolean isCommitted(long address) {
    return blocks.getSegment(ReplayBlock.getBlockIndex(address)).isCommitted();
  }
}
