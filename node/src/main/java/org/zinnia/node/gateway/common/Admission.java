package org.zinnia.node.gateway.common;

import java.util.Objects;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.zinnia.client.grpc.Wire;
import org.zinnia.consensus.Replica;
import org.zinnia.protocol.crypto.PublicKey;
import org.zinnia.protocol.entry.Batch;
import org.zinnia.protocol.entry.Entry;
import org.zinnia.protocol.entry.Outcome;

/**
 * The core's answer to a batch of candidates.
 *
 * @param skipReasons null for each entry that passed the ledger's checks
 * @param batchRefusal why the entries that passed were not submitted, or null
 */
public record Admission(
    @Nullable Outcome[] skipReasons, Wire.Refusal.@Nullable Reason batchRefusal) {
  /** Submits the entries that the ledger would not skip. Runs on the core thread. */
  public static Admission admitEntries(Replica replica, Batch candidates) {
    return admitEntries(replica, candidates, _ -> null);
  }

  /** Also withholds each entry for whose index {@code earlierSkipReasons} is not null. */
  public static Admission admitEntries(
      Replica replica, Batch candidates, IntFunction<@Nullable Outcome> earlierSkipReasons) {
    @Nullable Outcome[] skipReasons = new Outcome[candidates.getEntryCount()];
    if (replica.getBank() < 0) {
      return new Admission(skipReasons, Wire.Refusal.Reason.REASON_NOT_WRITABLE);
    }
    for (int index = 0; index < skipReasons.length; index++) {
      Outcome skipReason = replica.checkAdmission(candidates, index);
      skipReasons[index] = skipReason != null ? skipReason : earlierSkipReasons.apply(index);
    }
    int[] admitted =
        IntStream.range(0, skipReasons.length)
            .filter(index -> skipReasons[index] == null)
            .toArray();
    if (admitted.length == 0) {
      return new Admission(skipReasons, null);
    }
    Batch batch = selectEntries(candidates, admitted, replica.getBank());
    if (replica.submitBatch(batch)) {
      return new Admission(skipReasons, null);
    }
    if (replica.isBatchRecentlyCommitted(batch.getDigest())) {
      // Its block has skipped every entry, because the numbers are still unused.
      IntStream.of(admitted).forEach(index -> skipReasons[index] = Outcome.SKIPPED_DEFERRED);
      return new Admission(skipReasons, null);
    }
    return new Admission(
        skipReasons,
        replica.getStatus().isWritable()
            ? Wire.Refusal.Reason.REASON_OVERLOADED
            : Wire.Refusal.Reason.REASON_NOT_WRITABLE);
  }

  public boolean isUsed(int index) {
    return skipReasons[index] == Outcome.SKIPPED_SEQUENCE_USED;
  }

  /** Returns null if the entry is in a batch, or its sequence number is used. */
  public Wire.Refusal.@Nullable Reason findRefusal(int index) {
    return switch (skipReasons[index]) {
      case null -> batchRefusal;
      case SKIPPED_SEQUENCE_USED -> null;
      case SKIPPED_WRONG_EPOCH -> Wire.Refusal.Reason.REASON_WRONG_EPOCH;
      case SKIPPED_SEQUENCE_GAP -> Wire.Refusal.Reason.REASON_SEQUENCE_GAP;
      case SKIPPED_UNKNOWN_KEY -> Wire.Refusal.Reason.REASON_UNKNOWN_KEY;
      case SKIPPED_BANK_SUSPENDED -> Wire.Refusal.Reason.REASON_BANK_SUSPENDED;
      case SKIPPED_DEFERRED -> Wire.Refusal.Reason.REASON_EXPIRED;
      default -> Wire.Refusal.Reason.REASON_INVALID_SIGNATURE;
    };
  }

  /** Carries the signature verdicts over, so that execution does not verify again. */
  public static Batch selectEntries(Batch candidates, int[] indexes, int origin) {
    Batch.SignatureChecks checks = Objects.requireNonNull(candidates.getSignatureChecks());
    byte[] entries = new byte[indexes.length * Entry.LENGTH];
    @Nullable PublicKey[] keys = new PublicKey[indexes.length];
    boolean[] results = new boolean[indexes.length];
    for (int target = 0; target < indexes.length; target++) {
      int source = indexes[target];
      System.arraycopy(
          candidates.getLegacyEntryBytes(),
          source * Entry.LENGTH,
          entries,
          target * Entry.LENGTH,
          Entry.LENGTH);
      keys[target] = checks.keys()[source];
      results[target] = checks.results()[source];
    }
    Batch batch = Batch.decodeLegacyEntries(candidates.getEpoch(), origin, entries);
    batch.setSignatureChecks(new Batch.SignatureChecks(keys, results));
    return batch;
  }
}
