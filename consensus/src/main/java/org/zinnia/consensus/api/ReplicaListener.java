package org.zinnia.consensus.api;

import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.zinnia.ledger.signature.GatewayKeys;
import org.zinnia.protocol.block.FullBlock;
import org.zinnia.protocol.chain.Certificate;
import org.zinnia.protocol.crypto.PublicKey;
import org.zinnia.protocol.hash.Digest;
import org.zinnia.protocol.hash.MerkleTree;

/** Notifications from the core, on its thread. They must be quick and must not call the core. */
public interface ReplicaListener {
  /**
   * A start has loaded the saved state with {@code keys}, and next executes the blocks above it.
   */
  default void onStateLoaded(GatewayKeys keys) {}

  /**
   * The block joined the committed chain. Not repeated for stored blocks at a restart.
   *
   * @param results the block's results tree, if the core has it at hand
   */
  default void onBlockCommitted(FullBlock block, @Nullable MerkleTree results) {}

  /** A recovery removed the committed blocks above {@code height}. */
  default void onRolledBack(long height) {}

  /**
   * {@code certificate} commits blocks of a closed epoch that are displaced. The call repeats while
   * they are missing, and comes once more when they are stored. Those that the host adds to the
   * late certificates' document are gossiped. A CONFIRM certificate is reported once, also in its
   * own epoch.
   */
  default void onDisplacedCommit(Certificate certificate) {}

  /**
   * A peer has gossiped this verified CONFIRM certificate of a closed epoch's displaced block. The
   * call repeats as long as a peer stores it.
   */
  default void onDisplacedConfirmation(Certificate certificate) {}

  /** The epochs, certificates, proofs or state that reads are served from have changed. */
  default void onHeadChanged(ChainHead head) {}

  /**
   * The state, epoch, recovery phase, signing flag, delay of finality, finality of the upgrade or
   * completeness of the index has changed.
   */
  default void onStatusChanged(ReplicaStatus status) {}

  /** Reports the releases and the approved upgrade at the start, periodically and on a change. */
  default void onUpgradeStatus(UpgradeStatus status) {}

  /** A recovery has reached a step, for the first time since the start of this process. */
  default void onRecoveryStep(RecoveryStep step) {}

  /** Proposals have waited for {@code millis} more, summed over all of them. */
  default void onVotesDelayed(VoteDelayCause cause, long millis) {}

  /** A block of the main chain reached {@code step} at {@code timeMillis} of the environment. */
  default void onBlockStep(BlockStep step, long height, long timeMillis) {}

  /** The host has submitted a batch, whose first group it admitted at {@code admissionMillis}. */
  default void onBatchSent(Digest digest, long admissionMillis) {}

  /** Called about once a second. An absent metric is 0. The listener may keep {@code values}. */
  default void onFlowSample(Map<FlowMetric, Long> values) {}

  /** This replica has begun to time out {@code view}. */
  default void onViewTimedOut(long view, int leader, TimeoutReason reason) {}

  /** A peer's message failed verification or exceeded a budget. This is never evidence. */
  default void onMessageRejected(PublicKey peer, String messageType, String reason) {}
}
