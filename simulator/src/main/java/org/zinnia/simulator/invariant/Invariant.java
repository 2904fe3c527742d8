package org.zinnia.simulator.invariant;

import java.util.function.IntUnaryOperator;
import java.util.function.Supplier;
import org.zinnia.protocol.committee.Thresholds;
import org.zinnia.simulator.world.ClusterOptions;
import org.zinnia.simulator.world.GovernancePlan;

/** Each promise, with the largest number of malicious replicas under which it holds. */
public enum Invariant {
  /**
   * Honest replicas never commit conflicting blocks, and every receipt's block stays in the
   * history.
   */
  SAVED_TRANSFER_IS_NEVER_REVERTED(Thresholds::getFaultBound),
  /**
   * After a recovery, each saved transfer is kept, replayed or reverted without being sent again.
   */
  SAVED_TRANSFER_IS_FOUND(Thresholds::getMaximumFreshSeats),
  /** Once the network heals, every honest replica signs and every pending transfer is saved. */
  WRITES_RESUME(
      size -> size - Thresholds.getSupermajority(size) + Thresholds.getFaultBound(size) + 1),
  /** Once writes have resumed with a supermajority of honest seats, each gets new checkpoints. */
  FINALITY_RESUMES(Invariant::getSupermajorityBound),

  /**
   * During an attack on a healthy network, honest batches commit and epochs end within the derived
   * bound.
   */
  PAUSE_IS_BOUNDED(Thresholds::getFaultBound),
  /** No committed block exceeds the weight limit or repeats a recent batch. */
  BLOCKS_ARE_BOUNDED(Thresholds::getFaultBound),
  CHECKPOINT_IS_NEVER_REVERTED(Invariant::getSupermajorityBound),
  EPOCH_HAS_ONE_SUCCESSOR(Invariant::getSupermajorityBound),
  /** After a recovery, all honest replicas hold the same blocks from the genesis on. */
  HISTORY_IS_IDENTICAL_AND_GAP_FREE(Invariant::getSupermajorityBound),
  /**
   * A displaced block that a read has found damaged, or that is not backfilled, becomes readable.
   */
  UNAVAILABLE_BLOCK_IS_FETCHED_AGAIN(Invariant::getSupermajorityBound),
  /** Each committed or displaced block becomes whole, if an honest replica has it whole. */
  SIGNATURES_ARE_BACKFILLED(Invariant::getSupermajorityBound),
  /** A receipt whose block is displaced has a reversal proof against more than the fault bound. */
  REVERSAL_HAS_PROOF(size -> Thresholds.getQuorum(size) - 1),
  /**
   * Conflicting receipts yield proof against more than the fault bound, even if no recovery
   * follows.
   */
  CONFLICT_YIELDS_PROOF(size -> size),
  /** A replica that replaces a block that it has committed gossips that block's certificate. */
  COMMIT_IS_KEPT_AS_EVIDENCE(size -> size),

  /**
   * A proof names only malicious keys, and a seat is lost only by a proof or a committee change.
   */
  NO_EXCLUSION_WITHOUT_PROOF(size -> size),
  /** No two signatures that left an honest replica are evidence against it. */
  HONEST_SIGNATURES_ARE_NOT_EVIDENCE(size -> size),
  /**
   * A replica that knows of a conflict refuses writes and serves stale reads from its checkpoint.
   */
  CONFLICT_REFUSES_WRITES(size -> size),
  /** Receipts verify, and ids, references, roles and balances match an independent model. */
  LEDGER_IS_CORRECT(size -> Thresholds.getQuorum(size) - 1),
  /** The horizon passes only blocks beyond both bounds of the retention, and does not stall. */
  RETENTION_HOLDS(size -> Thresholds.getQuorum(size) - 1),
  /**
   * A replay applies only what a displaced block applied, or an admin change that it found done.
   */
  DISPLACED_FAILURE_IS_NOT_PAID(Invariant::getSupermajorityBound),
  /** A decision's proven seat is in the next committee only with a fresh machine. */
  PROVEN_SEAT_IS_EXCLUDED(size -> size),
  /** No change on the winner that is not attested voids an entry of a commit-certified branch. */
  SAVED_ENTRY_KEEPS_ITS_AUTHORITY(Invariant::getSupermajorityBound),
  /** No entry of a gateway is applied after its final revocation. */
  FINAL_REVOCATION_HOLDS(Invariant::getSupermajorityBound),
  /**
   * No transfer is applied beyond its gateway's limits or in a suspension, unless it was saved on
   * another branch.
   */
  CONTROLS_HOLD(Invariant::getSupermajorityBound),
  /** No transfer is applied after its deadline, unless it was saved in time. */
  DEADLINE_HOLDS(Invariant::getSupermajorityBound),
  /**
   * A seat consents to the reset of its bank's admin key, and ends only by proof or its bank's
   * signature.
   */
  RESET_TAKES_NO_SEAT(Invariant::getSupermajorityBound),
  /**
   * A replay reads the divergent suffix. An id or a reference costs it one lookup, and no committed
   * block.
   */
  REPLAY_COST_IS_BOUNDED(Invariant::getSupermajorityBound),
  /** A payer who follows the documentation pays no order twice. */
  NOTHING_IS_PAID_TWICE(Invariant::getSupermajorityBound),

  /**
   * Each order gets a final outcome, and the history has every outcome that a payer was given as
   * final.
   */
  PAYER_GETS_THE_SURVIVING_OUTCOME(Invariant::getSupermajorityBound),

  /** A lookup that is not stale finds each retained payment that was saved before the call. */
  LOOKUP_FINDS_SAVED_PAYMENT(Thresholds::getFaultBound),

  /**
   * The events of an honest bank's feed, less its reversals, become its applied transfers. None
   * repeats without {@code mayRepeat}, or first arrives below an earlier {@code completeHeight}.
   */
  BOOKS_EQUAL_THE_LEDGER(Invariant::getSupermajorityBound),

  /** No input makes a replica throw. */
  REPLICA_DOES_NOT_FAIL(size -> size);

  @SuppressWarnings("ImmutableEnumChecker")
  private final IntUnaryOperator maliciousBound;

  Invariant(IntUnaryOperator maliciousBound) {
    this.maliciousBound = maliciousBound;
  }

  public int getMaliciousBound(int replicaCount) {
    return maliciousBound.applyAsInt(replicaCount);
  }

  /** Fresh seats and a waiver count against most bounds. */
  public boolean isPromised(ClusterOptions options) {
    int size = options.replicaCount();
    boolean isWithinBound = options.malicious().size() <= getMaliciousBound(size);
    GovernancePlan plan = options.governance();
    if (!isWithinBound || plan == null) {
      return isWithinBound;
    }
    return switch (this) {
      case WRITES_RESUME -> true;
      case SAVED_TRANSFER_IS_NEVER_REVERTED -> SAVED_TRANSFER_IS_FOUND.isPromised(options);
      case REVERSAL_HAS_PROOF, CONFLICT_YIELDS_PROOF ->
          SAVED_TRANSFER_IS_FOUND.isPromised(options) || plan.keepsAccountability(size);
      default -> plan.countUnreliableSeats(size, options.malicious()) <= getMaliciousBound(size);
    };
  }

  /**
   * Throws unless {@code condition} holds or this invariant is not promised under {@code options}.
   */
  void check(ClusterOptions options, boolean condition, Supplier<String> description) {
    if (!condition && isPromised(options)) {
      throw new InvariantViolation(this, description.get(), null);
    }
  }

  /** Two supermajorities share one more replica than this. */
  private static int getSupermajorityBound(int size) {
    return 2 * Thresholds.getSupermajority(size) - size - 1;
  }
}
