package org.zinnia.client.connection;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.chain.BlockProof;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.committee.Committee;
import org.zinnia.protocol.committee.Thresholds;
import org.zinnia.protocol.epoch.EpochHistory;
import org.zinnia.protocol.evidence.Proof;
import org.zinnia.protocol.hash.Digest;
import org.zinnia.protocol.receipt.ReversalProof;

/**
 * A block with a verified proof, and what is known of its fate. The clients of one runtime share
 * it, so that one question and one verification serve all its receipts. Thread-safe.
 */
public final class TrackedBlock {
  public static final long QUERY_ROUND_MILLIS = 1_000;

  /** How long a replica gets to prove the culprits from a presented receipt. */
  private static final long PROOF_TIMEOUT_MILLIS = 30_000;

  /** The verified parts of a reversal proof that all receipts of the block have in common. */
  public record Displacement(
      ReversalProof.@Nullable Displacement survivingBlock, List<Proof> proofs) {}

  private final BlockProof proof;
  private final BlockId id;
  private final int certificateEpoch;
  private final long verifiedMillis;
  private final AtomicLong lastQueryRound;
  private final Runnable onResolved;

  private final AtomicBoolean isBroadcast = new AtomicBoolean();
  private volatile @Nullable BlockProof finalProof;
  private volatile @Nullable Displacement displacement;

  /** By bank, when its replica first showed the displacement without enough culprits. */
  private final Map<Integer, Long> unprovenSinceMillis = new HashMap<>(0);

  private BankSet timedOutBanks = BankSet.EMPTY;

  /** {@code onResolved} runs after each change that can make {@link #isResolved} true. */
  TrackedBlock(BlockProof proof, long verifiedMillis, Runnable onResolved) {
    this.onResolved = onResolved;
    this.verifiedMillis = verifiedMillis;
    lastQueryRound = new AtomicLong(getQueryRound(verifiedMillis));
    this.proof = proof;
    id = proof.header().computeId();
    certificateEpoch = proof.certificate().statement().epoch();
    finalProof = proof.isFinal() ? proof : null;
  }

  /** The clients of a runtime ask about a block at most once in each round. */
  public static long getQueryRound(long nowMillis) {
    return nowMillis / QUERY_ROUND_MILLIS;
  }

  public BlockProof getProof() {
    return proof;
  }

  public BlockId getId() {
    return id;
  }

  public int getCertificateEpoch() {
    return certificateEpoch;
  }

  public long getVerifiedMillis() {
    return verifiedMillis;
  }

  public boolean isResolved(RuntimeCore runtime) {
    return displacement != null || findFinalProof(runtime) != null;
  }

  /** A proof stops counting when its epoch closes, unless it leads to that epoch's winner. */
  public @Nullable BlockProof findFinalProof(RuntimeCore runtime) {
    BlockProof candidate = finalProof;
    return candidate != null && runtime.isInHistory(candidate) ? candidate : null;
  }

  boolean hasFinalProof() {
    return finalProof != null;
  }

  /** Takes a verified final proof of this block. */
  void setFinalProof(BlockProof verified) {
    finalProof = verified;
    onResolved.run();
  }

  public @Nullable Displacement getDisplacement() {
    return displacement;
  }

  /**
   * Throws unless {@code path} shows this block under {@code checkpoint}, a verified final proof.
   */
  public void acceptFinalPath(BlockProof checkpoint, List<Digest> path) {
    if (checkpoint.header().equals(proof.header())) {
      setFinalProof(checkpoint);
    } else {
      InvalidDataException.require(
          checkpoint.descendant() == null, "the checkpoint proof is not of the checkpoint block");
      checkpoint.header().verifyAncestor(id, path);
      setFinalProof(
          new BlockProof(
              proof.header(),
              new BlockProof.Descendant(checkpoint.header(), path),
              checkpoint.certificate()));
    }
  }

  /**
   * Throws unless {@code candidate} shows that this block is displaced. Its proofs must have passed
   * {@link ReversalProof#verifyCauses} for {@link #getCertificateEpoch}.
   */
  public void acceptDisplacement(Displacement candidate, EpochHistory history) {
    ReversalProof.verifyDisplacement(proof, candidate.survivingBlock, history);
    setDisplacement(candidate);
  }

  /**
   * Like {@link #acceptDisplacement}, for a candidate that has passed only {@link
   * ReversalProof#verifyCulprits}. Nothing proves that there are no more culprits, so it counts
   * only once more seats than the fault bound have found none in time.
   */
  public synchronized void acceptUnprovenDisplacement(
      Displacement candidate, EpochHistory history, int bank, long nowMillis) {
    ReversalProof.verifyDisplacement(proof, candidate.survivingBlock, history);
    if (nowMillis - unprovenSinceMillis.computeIfAbsent(bank, unused -> nowMillis)
        >= PROOF_TIMEOUT_MILLIS) {
      timedOutBanks = timedOutBanks.add(bank);
    }
    Committee committee = history.getCommittee();
    if (timedOutBanks.intersect(committee.getBanks()).size()
        > Thresholds.getFaultBound(committee.getSize())) {
      setDisplacement(candidate);
    }
  }

  private void setDisplacement(Displacement verified) {
    displacement = verified;
    onResolved.run();
  }

  public synchronized boolean hasUnprovenDisplacement() {
    return !unprovenSinceMillis.isEmpty();
  }

  /**
   * Returns true for the first caller in each round, which then asks about this block. The round in
   * which the block arrived has no question, because each new block would cause a call of its own.
   *
   * @param endRound the last round that the claim covers, unless it is released
   */
  public boolean claimQuery(long round, long endRound) {
    long lastRound = lastQueryRound.get();
    return lastRound < round && lastQueryRound.compareAndSet(lastRound, endRound);
  }

  /** Reduces the claim with these arguments to its first round. */
  public void releaseQuery(long round, long endRound) {
    lastQueryRound.compareAndSet(endRound, round);
  }

  /** Returns true once: that caller presents a receipt to every replica. */
  public boolean claimBroadcast() {
    return isBroadcast.compareAndSet(false, true);
  }
}
