package org.zinnia.client.feed;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BinaryOperator;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.zinnia.client.grpc.Wire;
import org.zinnia.client.grpc.WireCodec;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.chain.BlockProof;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.entry.AccountOpening;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.entry.Outcome;
import org.zinnia.protocol.epoch.BlockVerdict;
import org.zinnia.protocol.epoch.EpochHistory;
import org.zinnia.protocol.epoch.EpochRecord;
import org.zinnia.protocol.evidence.Proof;
import org.zinnia.protocol.hash.Digest;
import org.zinnia.protocol.receipt.Receipt;
import org.zinnia.protocol.receipt.ReversalProof;

/**
 * Verifies the batches of one call in order, and drops the events that repeat. It builds the next
 * position from what a batch proves, so no claim of a replica moves it beyond the certified blocks.
 */
public final class FeedVerifier {
  public static final int MAXIMUM_UNLISTED_SEGMENT_COUNT = 128;

  private static final Comparator<Wire.EventCursor.SegmentPosition> SEGMENT_ORDER =
      Comparator.comparingLong(Wire.EventCursor.SegmentPosition::getHeight)
          .thenComparingInt(Wire.EventCursor.SegmentPosition::getLeafIndex);

  /**
   * A batch that has passed every check.
   *
   * @param unprovenReversals those of {@code reversals} whose disposition is the replica's claim
   * @param withdrawsEvents whether the feed has delivered the events of {@code reversals}
   * @param isBehind whether another replica is likely to have more
   * @param reversedBlockCount the number of displaced blocks passed since the previous batch
   */
  public record VerifiedBatch(
      List<Receipt> transfers,
      List<ReversalProof> reversals,
      List<ReversalProof> unprovenReversals,
      boolean withdrawsEvents,
      Wire.EventCursor position,
      Wire.EventBatch.Reversals reversalState,
      boolean isStale,
      boolean isBehind,
      boolean isProgress,
      long reversedBlockCount) {

    /** Returns whether the position is on the replica's history, after its provable reversals. */
    public boolean isOnHistory() {
      return reversalState != Wire.EventBatch.Reversals.REVERSALS_REMAINING;
    }

    /** Returns whether the replica also claims that its history is current. */
    public boolean isSettled() {
      return !isStale && isOnHistory();
    }

    VerifiedBatch replaceReversals(List<ReversalProof> all, List<ReversalProof> unproven) {
      return new VerifiedBatch(
          transfers,
          all,
          unproven,
          withdrawsEvents,
          position,
          reversalState,
          isStale,
          isBehind,
          isProgress,
          reversedBlockCount);
    }

    /** Returns a batch from {@code previous} that ends with the first reversals of this one. */
    VerifiedBatch createPrefix(List<ReversalProof> first, Wire.EventCursor previous) {
      var passed = createSegmentAfter(first.getLast().displacedReceipt());
      var next = previous.toBuilder().setEpoch(position.getEpoch()).clearSegments();
      for (Wire.EventCursor.SegmentPosition segment : position.getSegmentsList()) {
        next.addSegments(segment.getTipHash().equals(passed.getTipHash()) ? passed : segment);
      }
      return new VerifiedBatch(
          List.of(),
          first,
          List.of(),
          withdrawsEvents,
          next.build(),
          Wire.EventBatch.Reversals.REVERSALS_REMAINING,
          isStale,
          isBehind,
          true,
          0);
    }
  }

  /** {@code tip} is null unless the feed has openings, which recur for each branch. */
  private record ReversedBlock(BlockHeader header, @Nullable BlockId tip) {}

  private final FeedMode mode;
  private final Map<ReversedBlock, Integer> reversedLeafIndexes = new HashMap<>();
  private final ReversalProgress reversalProgress = new ReversalProgress();

  /** The hashes of the tips of the branches that this call has proven displaced. */
  private final Set<ByteString> provenTips = new HashSet<>();

  private Wire.EventCursor position;

  /** {@code position} must name the caller's bank. */
  public FeedVerifier(Wire.EventCursor position, FeedMode mode) {
    this.position = position;
    this.mode = mode;
  }

  /** Throws {@link InvalidDataException} if the batch is invalid. */
  public VerifiedBatch verifyBatch(Wire.EventBatch batch, EpochHistory history) {
    return verifyBatch(batch, () -> DecodedBatch.decodeBatch(batch), history);
  }

  /** The same with a {@code decoder} that gives the receipts of {@code batch}. */
  VerifiedBatch verifyBatch(
      Wire.EventBatch batch, Supplier<DecodedBatch> decoder, EpochHistory history) {
    Wire.ReplicaView view = batch.getView();
    if (view.getEpoch() < Math.max(history.getEpoch(), position.getEpoch())) {
      // Its blocks may be displaced, and their reversals already delivered.
      return new VerifiedBatch(
          List.of(),
          List.of(),
          List.of(),
          false,
          position,
          Wire.EventBatch.Reversals.REVERSALS_REMAINING,
          true,
          true,
          false,
          0);
    }
    InvalidDataException.require(
        view.getEpoch() == history.getEpoch(),
        "the batch lacks the records up to epoch %d",
        view.getEpoch());
    DecodedBatch decoded = decoder.get();
    List<Receipt> transfers = verifyTransfers(decoded.blocks(), history);
    List<ReversalProof> reversals = verifyReversals(batch.getDisplaced(), decoded, history);
    if (!reversals.isEmpty()) {
      addProvenTip(reversals.getFirst().displacedReceipt().blockProof());
    }
    if (batch.hasPassedBlock()) {
      // The call ends below unless this proof is valid.
      addProvenTip(WireCodec.decodeValue(batch.getPassedBlock().getBlockProof(), BlockProof::read));
    }
    Wire.EventCursor previous = position;
    position = computePosition(batch, transfers, reversals, history);
    long reversedBlockCount = reversalProgress.recordBatch(batch, position, history);
    return new VerifiedBatch(
        transfers,
        reversals,
        selectUnprovenReversals(reversals, history),
        batch.getDisplaced().getWithdrawsEvents(),
        position,
        batch.getReversals(),
        view.getStale(),
        WireCodec.isBehind(view),
        reversedBlockCount > 0
            || !reversals.isEmpty()
            || position.getHeight() != previous.getHeight(),
        reversedBlockCount);
  }

  /** Returns whether a recovery in {@code history} can have displaced saved events of this feed. */
  boolean isDisplaceable(EpochHistory history) {
    // After a restart, the cursor can be of an epoch that no replica has supplied yet.
    return mode == FeedMode.SAVED
        && position.getEpoch() <= history.getEpoch()
        && computeSettledHeight(history) < position.getHeight();
  }

  /** Throws if the verified {@code current} receipt of a reversal can be displaced itself. */
  static void requireSurvivingReceipt(@Nullable Receipt current, EpochHistory history) {
    InvalidDataException.require(
        current == null
            || history.classifyBlockProof(current.blockProof())
                != BlockVerdict.CERTIFIED_IN_CLOSED_EPOCH,
        "a current receipt is certified only in a closed epoch");
  }

  private List<Receipt> verifyTransfers(List<DecodedBatch.Block> blocks, EpochHistory history) {
    List<Receipt> transfers = new ArrayList<>();
    long lastHeight = computeSettledHeight(history);
    int lastLeafIndex = Integer.MAX_VALUE;
    for (DecodedBatch.Block block : blocks) {
      long height = verifyDeliverable(block.proof(), history).header().height();
      for (Receipt receipt : block.receipts()) {
        if (UnknownOperations.isSkippable(receipt, position.getBank())) {
          continue;
        }
        if (!isEvent(receipt)) {
          throw new InvalidDataException(
              "an event is not an applied transfer of bank " + position.getBank());
        }
        if (height > lastHeight || (height == lastHeight && receipt.leafIndex() > lastLeafIndex)) {
          transfers.add(receipt);
          lastHeight = height;
          lastLeafIndex = receipt.leafIndex();
        }
      }
    }
    return transfers;
  }

  private List<ReversalProof> verifyReversals(
      Wire.DisplacedBlock block, DecodedBatch decoded, EpochHistory history) {
    DecodedBatch.Block displacedBlock = decoded.displaced();
    if (displacedBlock == null) {
      return List.of();
    }
    ReversalProof.Displacement displacement = WireCodec.decodeDisplacement(block.getDisplacement());
    List<Proof> proofs = WireCodec.decodeProofs(block.getProofsList());
    BlockProof blockProof = displacedBlock.proof();
    Set<BlockProof> verifiedProofs = Collections.newSetFromMap(new IdentityHashMap<>());
    ReversedBlock key =
        new ReversedBlock(
            blockProof.header(),
            mode == FeedMode.WITH_OPENINGS ? blockProof.certificate().getBlockId() : null);
    List<ReversalProof> reversals = new ArrayList<>();
    int lastLeafIndex =
        Math.max(reversedLeafIndexes.getOrDefault(key, -1), findLastPassedLeafIndex(blockProof));
    for (int index = 0; index < displacedBlock.receipts().size(); index++) {
      Receipt displaced = displacedBlock.receipts().get(index);
      boolean isOwnEntry =
          Ids.getGatewayBank(displaced.content().gatewayId()) == position.getBank();
      Receipt current = decoded.currentReceipts().get(index);
      ReversalProof reversal = new ReversalProof(displaced, displacement, proofs, current);
      // All else that this verifies is the same for the block's receipts.
      if (index == 0) {
        reversal.verify(history);
      }
      if (UnknownOperations.isSkippable(displaced, position.getBank()) && !isOwnEntry) {
        continue;
      }
      InvalidDataException.require(
          isTransferOfBank(displaced)
              || isOwnEntry
              || (mode == FeedMode.WITH_OPENINGS
                  && AccountOpening.isOfBank(
                      displaced.content().operation(), displaced.outcome(), position.getBank())),
          "a reversal is not of an entry of bank %d",
          position.getBank());
      if (current != null && verifiedProofs.add(current.blockProof())) {
        reversal.verifyCurrentReceipt(history);
        requireSurvivingReceipt(current, history);
      }
      if (displaced.leafIndex() > lastLeafIndex) {
        lastLeafIndex = displaced.leafIndex();
        reversals.add(reversal);
      }
    }
    if (!reversals.isEmpty()) {
      reversedLeafIndexes.put(key, lastLeafIndex);
    }
    return reversals;
  }

  /** All {@code reversals} are of one block, so the result is the same for each current block. */
  private static List<ReversalProof> selectUnprovenReversals(
      List<ReversalProof> reversals, EpochHistory history) {
    Set<BlockProof> provingBlocks = Collections.newSetFromMap(new IdentityHashMap<>());
    List<ReversalProof> unproven = new ArrayList<>();
    for (ReversalProof reversal : reversals) {
      Receipt current = reversal.current();
      if (current != null && provingBlocks.contains(current.blockProof())) {
        continue;
      }
      if (current == null || !reversal.isDispositionProven(history)) {
        unproven.add(reversal);
      } else if (!current.content().id().isSequence()) {
        provingBlocks.add(current.blockProof());
      }
    }
    return unproven;
  }

  /**
   * Returns the last leaf index of {@code displaced} that the position's segment for its certified
   * tip has passed, or -1. An honest replica continues after that leaf.
   */
  private int findLastPassedLeafIndex(BlockProof displaced) {
    ByteString tip = WireCodec.encodeValue(displaced.certificate().getBlockId().hash());
    long parentHeight = displaced.header().height() - 1;
    for (Wire.EventCursor.SegmentPosition segment : position.getSegmentsList()) {
      if (segment.getTipHash().equals(tip) && segment.getHeight() >= parentHeight) {
        return segment.getHeight() == parentHeight ? segment.getLeafIndex() - 1 : Integer.MAX_VALUE;
      }
    }
    return -1;
  }

  private Wire.EventCursor computePosition(
      Wire.EventBatch batch,
      List<Receipt> transfers,
      List<ReversalProof> reversals,
      EpochHistory history) {
    Wire.EventCursor claimed = batch.getCursor();
    Wire.EventCursor.Builder next = position.toBuilder().setEpoch(history.getEpoch());
    copySegments(
        selectProvenSegments(claimed, reversals, history),
        next,
        history,
        MAXIMUM_UNLISTED_SEGMENT_COUNT);
    long settledHeight = computeSettledHeight(history);
    BlockProof lastEvent = transfers.isEmpty() ? null : transfers.getLast().blockProof();
    BlockProof proof = lastEvent;
    if (!claimed.getBlockProof().isEmpty()
        && !claimed.getBlockHash().equals(position.getBlockHash())
        && (lastEvent == null || claimed.getHeight() > lastEvent.header().height())) {
      proof =
          verifyDeliverable(
              WireCodec.decodeValue(claimed.getBlockProof(), BlockProof::read), history);
    }
    boolean canRewind = settledHeight < position.getHeight();
    if (proof != null
        && proof.header().height() >= (canRewind ? settledHeight : settledHeight + 1)
        && (lastEvent == null || proof.header().height() >= lastEvent.header().height())) {
      verifyOneBranch(batch, transfers, proof, !canRewind);
      BlockId id = proof.header().computeId();
      next.setHeight(id.height())
          .setBlockHash(WireCodec.encodeValue(id.hash()))
          .setBlockProof(WireCodec.encodeValue(proof))
          .setFinalHeight(Math.clamp(claimed.getFinalHeight(), 0, id.height()));
      if (lastEvent != null || canRewind) {
        next.setEventBlock(
            WireCodec.encodeValue(lastEvent == null ? id : lastEvent.header().computeId()));
      }
    } else if (canRewind
        && lastEvent == null
        && settledHeight == position.getStartHeight()
        && claimed.getHeight() == settledHeight) {
      next.setHeight(settledHeight).clearBlockHash().clearBlockProof().clearEventBlock();
    } else {
      InvalidDataException.require(lastEvent == null, "the cursor precedes the batch's events");
    }
    return next.build();
  }

  /**
   * The cursor's certificate is the only one that the feed keeps, so it must cover every delivered
   * event. Otherwise a replica could move the feed to another branch of a fork, and no honest one
   * would learn which events to withdraw.
   */
  private void verifyOneBranch(
      Wire.EventBatch batch, List<Receipt> transfers, BlockProof tip, boolean extendsPosition) {
    if (extendsPosition
        && position.getHeight() > position.getStartHeight()
        && !position.getBlockHash().isEmpty()) {
      verifyAncestor(
          batch,
          tip,
          new BlockId(
              position.getHeight(), WireCodec.decodeValue(position.getBlockHash(), Digest::read)),
          position.getBlockProof().isEmpty()
              ? null
              : WireCodec.decodeValue(position.getBlockProof(), BlockProof::read));
    }
    for (BlockProof proof : Receipt.listBlockProofs(transfers)) {
      verifyAncestor(batch, tip, proof.header().computeId(), proof);
    }
  }

  private static void verifyAncestor(
      Wire.EventBatch batch, BlockProof tip, BlockId id, @Nullable BlockProof proof) {
    if (!tip.impliesAncestor(id, proof)) {
      InvalidDataException.require(
          batch.containsAncestorPaths(id.height()),
          "the block at height %d is not shown to extend the one at height %d",
          tip.header().height(),
          id.height());
      tip.header()
          .verifyAncestor(id, WireCodec.decodePath(batch.getAncestorPathsOrThrow(id.height())));
    }
  }

  /**
   * Returns the height up to which no recovery in {@code history} has undone the position. Beyond
   * the bound for finality, one can undo final blocks too, and its record need not list them.
   */
  private long computeSettledHeight(EpochHistory history) {
    long height = position.getHeight();
    if (!position.getBlockProof().isEmpty()) {
      BlockProof proof = WireCodec.decodeValue(position.getBlockProof(), BlockProof::read);
      height =
          history.classifyBlockProof(proof) == BlockVerdict.CERTIFIED_IN_CLOSED_EPOCH ? 0 : height;
    } else if (!position.getBlockHash().isEmpty()) {
      height = position.getFinalHeight();
    }
    return Math.max(position.getStartHeight(), height);
  }

  private BlockProof verifyDeliverable(BlockProof proof, EpochHistory history) {
    BlockVerdict verdict = history.verifyBlockProof(proof);
    InvalidDataException.require(
        verdict == BlockVerdict.FINAL || (verdict == BlockVerdict.SAVED && mode == FeedMode.SAVED),
        "the block at height %d is only %s",
        proof.header().height(),
        verdict);
    return proof;
  }

  static boolean isAppliedTransfer(Receipt receipt) {
    return receipt.outcome() == Outcome.APPLIED
        && receipt.content().operation() instanceof Operation.Transfer;
  }

  private boolean isEvent(Receipt receipt) {
    return receipt.outcome() == Outcome.APPLIED
        ? isTransferOfBank(receipt)
        : mode == FeedMode.WITH_REJECTED
            && receipt.content().operation() instanceof Operation.Transfer
            && receipt.content().getKey().getBank() == position.getBank();
  }

  private boolean isTransferOfBank(Receipt receipt) {
    return receipt.content().operation() instanceof Operation.Transfer transfer
        && (Ids.getAccountBank(transfer.debitAccount()) == position.getBank()
            || Ids.getAccountBank(transfer.creditAccount()) == position.getBank());
  }

  private void addProvenTip(BlockProof displaced) {
    provenTips.add(WireCodec.encodeValue(displaced.certificate().getBlockId().hash()));
  }

  /**
   * A segment can begin or advance only on a branch that is proven displaced. One on the feed's
   * present branch would make an honest replica skip its reversals after a later recovery. A
   * replica cannot remove or lower a segment, or keep it before {@code reversals}, because the feed
   * would then accept them again.
   */
  private List<Wire.EventCursor.SegmentPosition> selectProvenSegments(
      Wire.EventCursor claimed, List<ReversalProof> reversals, EpochHistory history) {
    Set<ByteString> listedTips = collectListedTips(history);
    Map<ByteString, Wire.EventCursor.SegmentPosition> segmentsByTip = new LinkedHashMap<>();
    position.getSegmentsList().forEach(segment -> segmentsByTip.put(segment.getTipHash(), segment));
    for (Wire.EventCursor.SegmentPosition segment : claimed.getSegmentsList()) {
      ByteString tip = segment.getTipHash();
      // Reinsertion keeps the claimed order, by which copySegments drops unlisted segments.
      Wire.EventCursor.SegmentPosition previous = segmentsByTip.remove(tip);
      if (previous != null) {
        segmentsByTip.put(tip, previous);
      }
      if (segment.getLeafIndex() >= 0 && (listedTips.contains(tip) || provenTips.contains(tip))) {
        segmentsByTip.merge(tip, segment, BinaryOperator.maxBy(SEGMENT_ORDER));
      }
    }
    if (!reversals.isEmpty()) {
      var passed = createSegmentAfter(reversals.getLast().displacedReceipt());
      segmentsByTip.merge(passed.getTipHash(), passed, BinaryOperator.maxBy(SEGMENT_ORDER));
    }
    return List.copyOf(segmentsByTip.values());
  }

  /** An honest replica claims at least this position in the batch that has {@code displaced}. */
  private static Wire.EventCursor.SegmentPosition createSegmentAfter(Receipt displaced) {
    BlockProof proof = displaced.blockProof();
    return Wire.EventCursor.SegmentPosition.newBuilder()
        .setTipHash(WireCodec.encodeValue(proof.certificate().getBlockId().hash()))
        .setHeight(proof.header().height() - 1)
        .setLeafIndex(displaced.leafIndex() + 1)
        .build();
  }

  /**
   * Of the segments that no decision lists, only the last are kept, because faulty replicas can
   * certify any number of them. A dropped one can only repeat reversals.
   */
  static void copySegments(
      List<Wire.EventCursor.SegmentPosition> segments,
      Wire.EventCursor.Builder next,
      EpochHistory history,
      int maximumUnlistedCount) {
    Set<ByteString> listedTips = collectListedTips(history);
    List<Wire.EventCursor.SegmentPosition> kept = new ArrayList<>();
    int unlistedCount = 0;
    for (Wire.EventCursor.SegmentPosition segment : segments.reversed()) {
      if (segment.getLeafIndex() >= 0
          && (listedTips.remove(segment.getTipHash()) || unlistedCount++ < maximumUnlistedCount)) {
        kept.add(segment);
      }
    }
    next.clearSegments();
    for (Wire.EventCursor.SegmentPosition segment : kept.reversed()) {
      next.addSegmentsBuilder()
          .setTipHash(
              WireCodec.encodeValue(WireCodec.decodeValue(segment.getTipHash(), Digest::read)))
          .setHeight(segment.getHeight())
          .setLeafIndex(segment.getLeafIndex());
    }
  }

  /** Returns whether {@link #copySegments} can have dropped a segment of {@code position}. */
  static boolean isAtSegmentLimit(Wire.EventCursor position, EpochHistory history) {
    if (position.getSegmentsCount() < MAXIMUM_UNLISTED_SEGMENT_COUNT) {
      return false;
    }
    Set<ByteString> listedTips = collectListedTips(history);
    return position.getSegmentsList().stream()
            .filter(segment -> !listedTips.contains(segment.getTipHash()))
            .count()
        >= MAXIMUM_UNLISTED_SEGMENT_COUNT;
  }

  /** Returns a mutable set of the tip hashes of the displaced segments that the decisions list. */
  static Set<ByteString> collectListedTips(EpochHistory history) {
    Set<ByteString> listedTips = new HashSet<>();
    for (EpochRecord record : history.getRecords()) {
      record
          .decision()
          .displaced()
          .forEach(segment -> listedTips.add(WireCodec.encodeValue(segment.tip().hash())));
    }
    return listedTips;
  }
}
