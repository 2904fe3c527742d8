package org.zinnia.node.gateway.common;

import com.google.protobuf.ByteString;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.zinnia.client.grpc.Limits;
import org.zinnia.client.grpc.Wire;
import org.zinnia.consensus.Replica;
import org.zinnia.ledger.api.BatchLookup;
import org.zinnia.ledger.api.StoreRead;
import org.zinnia.node.host.ReplicaHost;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.crypto.PublicKey;
import org.zinnia.protocol.entry.Batch;
import org.zinnia.protocol.entry.Outcome;
import org.zinnia.protocol.entry.SignedBatchBuilder;
import org.zinnia.protocol.hash.Digest;

/**
 * Decides which groups of a batch of candidates the replica sends to its peers. A group is sent
 * only if the ledger would skip none of its entries, apart from the repeats that its {@link
 * RepeatAllowance} permits. Construct it off the core thread, then call {@link #admitGroups} on the
 * core thread, and then read the results.
 */
public final class Admission {
  /** Keeps later groups from overtaking a refused one. Called on the core thread. */
  public interface Order {
    Order NONE = new Order() {};

    /** Returns the reason of a refusal that {@code group} must not overtake, or null. */
    default Wire.Refusal.@Nullable Reason findEarlierRefusal(int group) {
      return null;
    }

    default void recordRefusal(int group, Wire.Refusal.Reason reason) {}

    /** Returns the allowance of the stream that has sent {@code group}. */
    default RepeatAllowance getRepeatAllowance(int group) {
      return new RepeatAllowance();
    }
  }

  private static final int ID_FILTER_BITS = 4_096;

  private final Batch candidates;
  private final BitSet repeats = new BitSet();

  /** The entry that these repeat can still be refused. A block would then execute them. */
  private final BitSet pendingRepeats = new BitSet();

  private final BitSet withheldGroups = new BitSet();
  private final Wire.Refusal.@Nullable Reason[] refusals;
  private @Nullable Digest batchDigest;

  /** The core searches only the blocks above those of the index. */
  private long searchedHeight;

  /**
   * Checks the signatures and looks the ids up, so it can wait for the disk. Without a complete
   * index an old repeat is sent, and its block skips it.
   */
  public Admission(ReplicaHost host, Batch candidates) {
    this.candidates = candidates;
    refusals = new Wire.Refusal.Reason[candidates.getEntryCount()];
    host.getGatewayKeys().checkSignatures(candidates);
    // Usually the candidates are the batch, and the core then finds its digest computed.
    candidates.getDigest();
    long minimumHeight = host.getHead().payments().forgottenHeight() + 1;
    if (host.getStore().getPaymentIndex().lookUpBatch(candidates, minimumHeight, Long.MAX_VALUE)
        instanceof StoreRead.Present<BatchLookup>(BatchLookup lookup)) {
      searchedHeight = lookup.coveredHeight();
      for (int index = 0; index < refusals.length; index++) {
        repeats.set(index, lookup.idHeights()[index] != BatchLookup.ABSENT);
      }
    }
  }

  /** Decodes the groups of a request. Throws {@link InvalidDataException} with the fault. */
  public static Batch decodeGroups(ByteString encodedGroups, int epoch) {
    Batch batch;
    try {
      batch = Batch.decodeGroups(epoch, 0, encodedGroups.asReadOnlyByteBuffer());
    } catch (InvalidDataException exception) {
      throw new InvalidDataException(
          "groups of %d bytes is malformed: %s"
              .formatted(encodedGroups.size(), exception.getMessage()));
    }
    if (batch.getEntryCount() > Limits.MAXIMUM_REQUEST_ENTRY_COUNT) {
      throw new InvalidDataException(
          "groups has %d entries, expected at most %d"
              .formatted(batch.getEntryCount(), Limits.MAXIMUM_REQUEST_ENTRY_COUNT));
    }
    for (int group = 0; group < batch.getGroupCount(); group++) {
      if (batch.getGroupSize(group) > 1) {
        requireDistinctIds(batch, group);
      }
    }
    return batch;
  }

  /** Returns whether {@code skipReason} means that a block has used the entry's id. */
  public static boolean isUsed(@Nullable Outcome skipReason) {
    return skipReason == Outcome.SKIPPED_ID_USED || skipReason == Outcome.SKIPPED_SEQUENCE_USED;
  }

  /** Carries the signature verdicts over, so that execution does not verify again. */
  public static Batch selectGroups(Batch candidates, int[] groups, int origin) {
    Batch.SignatureChecks checks = Objects.requireNonNull(candidates.getSignatureChecks());
    SignedBatchBuilder builder = new SignedBatchBuilder();
    @Nullable PublicKey[] keys = new PublicKey[groups.length];
    boolean[] results = new boolean[groups.length];
    for (int target = 0; target < groups.length; target++) {
      builder.addGroup(candidates, groups[target]);
      keys[target] = checks.keys()[groups[target]];
      results[target] = checks.results()[groups[target]];
    }
    Batch batch = builder.buildBatch(candidates.getEpoch(), origin);
    batch.setSignatureChecks(new Batch.SignatureChecks(keys, results));
    return batch;
  }

  /** Adds the entries that repeat a pending one, before {@link #admitGroups}. */
  public void addRepeats(BitSet indexes) {
    repeats.or(indexes);
    pendingRepeats.or(indexes);
  }

  /** Submits the admissible groups as one batch, and returns this object. Core thread only. */
  public Admission admitGroups(Replica replica, Order order) {
    int[] groups = new int[candidates.getGroupCount()];
    int groupCount = 0;
    for (int group = 0; group < groups.length; group++) {
      if (checkGroup(replica, group, order)) {
        groups[groupCount++] = group;
      }
    }
    groups = Arrays.copyOf(groups, groupCount);
    Wire.Refusal.Reason batchRefusal = groupCount == 0 ? null : submitGroups(replica, groups);
    if (batchRefusal != null) {
      for (int group : groups) {
        int start = candidates.getGroupStart(group);
        Arrays.fill(refusals, start, start + candidates.getGroupSize(group), batchRefusal);
        order.recordRefusal(group, batchRefusal);
      }
    }
    return this;
  }

  public Batch getCandidates() {
    return candidates;
  }

  /** Returns the digest of the submitted batch, or null if there is none. */
  public @Nullable Digest getBatchDigest() {
    return batchDigest;
  }

  /** Returns whether the entry's answer is the receipt of an earlier entry with its id. */
  public boolean isRepeat(int index) {
    return repeats.get(index);
  }

  /** Returns whether only the {@link Order} has caused the refusals of {@code group}. */
  public boolean isWithheld(int group) {
    return withheldGroups.get(group);
  }

  /** Returns null if the entry is in the batch, or is a repeat. */
  public Wire.Refusal.@Nullable Reason findRefusal(int index) {
    return refusals[index];
  }

  private boolean checkGroup(Replica replica, int group, Order order) {
    int start = candidates.getGroupStart(group);
    int end = start + candidates.getGroupSize(group);
    int repeatCount = 0;
    Wire.Refusal.Reason firstRefusal = null;
    for (int index = start; index < end; index++) {
      Outcome skipReason =
          repeats.get(index)
              ? Outcome.SKIPPED_ID_USED
              : replica.checkAdmission(candidates, index, searchedHeight);
      if (isUsed(skipReason)) {
        repeats.set(index);
        repeatCount++;
      } else if (skipReason != null) {
        refusals[index] = convertSkipReason(skipReason);
        firstRefusal = firstRefusal == null ? refusals[index] : firstRefusal;
      }
    }
    Wire.Refusal.Reason earlierRefusal = order.findEarlierRefusal(group);
    if (earlierRefusal == null
        && firstRefusal == null
        && (repeatCount == 0 || pendingRepeats.get(start, end).isEmpty())
        && order.getRepeatAllowance(group).admitGroup(end - start - repeatCount, repeatCount)) {
      return true;
    }
    withheldGroups.set(group, earlierRefusal != null);
    for (int index = repeats.nextClearBit(start);
        index < end;
        index = repeats.nextClearBit(index + 1)) {
      Wire.Refusal.Reason reason =
          Objects.requireNonNullElse(
              earlierRefusal != null ? earlierRefusal : refusals[index],
              Wire.Refusal.Reason.REASON_MIXED_GROUP);
      refusals[index] = reason;
      order.recordRefusal(group, Objects.requireNonNullElse(firstRefusal, reason));
    }
    return false;
  }

  private Wire.Refusal.@Nullable Reason submitGroups(Replica replica, int[] groups) {
    if (replica.getBank() < 0) {
      return Wire.Refusal.Reason.REASON_NOT_WRITABLE;
    }
    Batch batch =
        groups.length == candidates.getGroupCount() && candidates.getOrigin() == replica.getBank()
            ? candidates
            : selectGroups(candidates, groups, replica.getBank());
    if (replica.submitBatch(batch)) {
      batchDigest = batch.getDigest();
      return null;
    }
    if (replica.isBatchRecentlyCommitted(batch.getDigest())) {
      // Its block has skipped every entry, because the ids are still unused.
      return Wire.Refusal.Reason.REASON_EXPIRED;
    }
    return replica.getStatus().isWritable()
        ? Wire.Refusal.Reason.REASON_OVERLOADED
        : Wire.Refusal.Reason.REASON_NOT_WRITABLE;
  }

  private static Wire.Refusal.Reason convertSkipReason(Outcome skipReason) {
    return switch (skipReason) {
      case SKIPPED_WRONG_EPOCH -> Wire.Refusal.Reason.REASON_WRONG_EPOCH;
      case SKIPPED_WRONG_HORIZON -> Wire.Refusal.Reason.REASON_WRONG_HORIZON;
      case SKIPPED_SEQUENCE_GAP -> Wire.Refusal.Reason.REASON_SEQUENCE_GAP;
      case SKIPPED_UNKNOWN_KEY -> Wire.Refusal.Reason.REASON_UNKNOWN_KEY;
      case SKIPPED_INVALID_SIGNATURE -> Wire.Refusal.Reason.REASON_INVALID_SIGNATURE;
      case SKIPPED_NOT_AUTHORIZED -> Wire.Refusal.Reason.REASON_NOT_AUTHORIZED;
      case SKIPPED_WRONG_IMPORT_PHASE -> Wire.Refusal.Reason.REASON_WRONG_IMPORT_PHASE;
      case SKIPPED_BANK_SUSPENDED -> Wire.Refusal.Reason.REASON_BANK_SUSPENDED;
      default -> Wire.Refusal.Reason.REASON_EXPIRED;
    };
  }

  /** Such a group would always be mixed. A filter saves most of the comparisons. */
  private static void requireDistinctIds(Batch batch, int group) {
    int start = batch.getGroupStart(group);
    BitSet filter = new BitSet(ID_FILTER_BITS);
    for (int index = start; index < start + batch.getGroupSize(group); index++) {
      long idLow = batch.getIdLow(index);
      long idHigh = batch.getIdHigh(index);
      int bit = (int) HashCommon.mix(idLow + idHigh) & (ID_FILTER_BITS - 1);
      for (int other = filter.get(bit) ? start : index; other < index; other++) {
        if (batch.getIdLow(other) == idLow && batch.getIdHigh(other) == idHigh) {
          throw new InvalidDataException(
              "group %d has id %s twice".formatted(group, batch.getId(index)));
        }
      }
      filter.set(bit);
    }
  }
}
