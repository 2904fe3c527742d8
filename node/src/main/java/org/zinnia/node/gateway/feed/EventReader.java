package org.zinnia.node.gateway.feed;

import com.google.protobuf.ByteString;
import io.grpc.Status;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.zinnia.client.grpc.Wire;
import org.zinnia.client.grpc.WireCodec;
import org.zinnia.consensus.api.ChainHead;
import org.zinnia.history.branch.BranchRegistry;
import org.zinnia.history.branch.BranchView;
import org.zinnia.history.branch.DisplacedBranch;
import org.zinnia.history.branch.DisplacedEntry;
import org.zinnia.history.receipt.BlockResults;
import org.zinnia.history.receipt.ChainReader;
import org.zinnia.history.receipt.ResultReader;
import org.zinnia.node.gateway.common.ChainAccess;
import org.zinnia.node.gateway.submit.ReceiptLookup;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.chain.BlockProof;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.entry.Batch;
import org.zinnia.protocol.entry.Disposition;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.entry.Outcome;
import org.zinnia.protocol.hash.Digest;

/** Reads one bank's events from a cursor on. Not thread-safe; reads the disk. */
final class EventReader {
  /** A batch ends with the block that reaches either limit. */
  private static final int MAXIMUM_BATCH_EVENT_COUNT = 2048;

  private static final int MAXIMUM_BATCH_BLOCK_COUNT = 64;

  private final ChainAccess chain;
  private final BranchRegistry branches;
  private final int bank;
  private final boolean includeSaved;
  private final Map<ByteString, Long> segmentHeights = new LinkedHashMap<>();
  private final long startHeight;
  private long height;
  private long finalHeight;

  /** Null at the start, and after a rewind to the final height. */
  private @Nullable Digest blockHash;

  EventReader(
      ChainAccess chain, BranchRegistry branches, int bank, Wire.WatchEventsRequest request) {
    this.chain = chain;
    this.branches = branches;
    this.bank = bank;
    includeSaved = request.getIncludeSaved();
    Wire.EventCursor cursor = request.getCursor();
    startHeight = cursor.getStartHeight();
    height = Math.max(cursor.getHeight(), startHeight);
    blockHash =
        cursor.getBlockHash().isEmpty()
            ? null
            : WireCodec.decodeValue(cursor.getBlockHash(), Digest::read);
    finalHeight = blockHash == null ? height : cursor.getFinalHeight();
    InvalidDataException.require(
        finalHeight >= 0 && finalHeight <= height && height < 1L << 62,
        "cursor has height=%d and final_height=%d, expected 0 <= final_height <= height < 2^62",
        height,
        finalHeight);
    cursor
        .getSegmentsList()
        .forEach(segment -> segmentHeights.put(segment.getTipHash(), segment.getHeight()));
  }

  Wire.EventCursor getCursor() {
    Wire.EventCursor.Builder cursor =
        Wire.EventCursor.newBuilder()
            .setStartHeight(startHeight)
            .setHeight(height)
            .setFinalHeight(finalHeight)
            .setBlockHash(blockHash == null ? ByteString.EMPTY : WireCodec.encodeValue(blockHash));
    segmentHeights.forEach(
        (tipHash, segmentHeight) ->
            cursor.addSegments(
                Wire.EventCursor.SegmentPosition.newBuilder()
                    .setTipHash(tipHash)
                    .setHeight(segmentHeight)));
    return cursor.build();
  }

  /**
   * Adds the next events to {@code batch}, and returns whether the cursor moved. The reversals of a
   * recovery come before the blocks that replace the displaced ones.
   */
  boolean readEvents(ChainHead head, Wire.EventBatch.Builder batch) {
    if (chain.isReconciled(head)) {
      for (BranchView branch : branches.listBranches(head)) {
        if (readReversals(head, branch, batch)) {
          return true;
        }
      }
      rewindCursor(head.history().getEpoch());
    }
    return readBlocks(head, batch);
  }

  private boolean readBlocks(ChainHead head, Wire.EventBatch.Builder batch) {
    ChainReader reader = chain.createReader(head);
    long checkpointHeight =
        head.checkpoint() == null ? 0 : head.checkpoint().checkpoint().getRank().height();
    boolean isSavedReadable = includeSaved && chain.isReconciled(head);
    long previousHeight = height;
    long endHeight =
        Math.min(
            height + MAXIMUM_BATCH_BLOCK_COUNT,
            isSavedReadable ? reader.getReadableHeight() : checkpointHeight);
    for (int eventCount = 0; height < endHeight && eventCount < MAXIMUM_BATCH_EVENT_COUNT; ) {
      BlockResults block = chain.readCommittedBlock(height + 1);
      if (block == null) {
        throw Status.FAILED_PRECONDITION
            .withDescription(
                "the replica does not hold the block at height " + (height + 1) + " yet")
            .asRuntimeException();
      }
      BlockHeader header = block.getBlock().getHeader();
      BlockProof proof = reader.findBlockProof(header);
      if (proof == null || (blockHash != null && !header.parentHash().equals(blockHash))) {
        break;
      }
      Wire.BlockReceipts.Builder receipts = WireCodec.encodeBlockProof(proof).toBuilder();
      block
          .getBlock()
          .visitResults(
              (entries, index, outcome, leafIndex) -> {
                if (outcome == Outcome.APPLIED && isTransferOfBank(entries, index)) {
                  receipts.addResults(ReceiptLookup.encodeResult(block, leafIndex));
                }
              });
      if (receipts.getResultsCount() > 0) {
        batch.addBlocks(receipts);
        eventCount += receipts.getResultsCount();
      }
      height++;
      blockHash = header.computeId().hash();
      finalHeight = Math.max(finalHeight, Math.min(height, checkpointHeight));
    }
    return height > previousHeight;
  }

  /**
   * Moves a cursor on a displaced branch back to the last block that the branch shares with the
   * history.
   */
  private void rewindCursor(int epoch) {
    while (blockHash != null && !chain.isCommitted(new BlockId(height, blockHash))) {
      BlockHeader header = chain.getStore().getHeader(new BlockId(height, blockHash));
      boolean isClosed = header != null && header.epoch() < epoch && height > finalHeight;
      if (header != null && isClosed) {
        height--;
        blockHash = header.parentHash();
      } else if (chain.getStore().getCommittedId(height) != null) {
        height = finalHeight;
        blockHash = null;
      } else {
        // This replica is behind the one that issued the cursor.
        return;
      }
    }
  }

  /**
   * Adds the events of the branch's next block. Returns false if none is left, or it cannot be
   * proven yet.
   */
  private boolean readReversals(ChainHead head, BranchView view, Wire.EventBatch.Builder batch) {
    DisplacedBranch branch = view.getBranch();
    BlockId tip = branch.certificate().getBlockId();
    ByteString tipHash = WireCodec.encodeValue(tip.hash());
    if (tip.height() <= startHeight) {
      return false;
    }
    long firstHeight = branch.listOwnBlocks().getFirst().height();
    long nextHeight =
        Math.clamp(segmentHeights.getOrDefault(tipHash, 0L), firstHeight - 1, tip.height()) + 1;
    ByteString displacement =
        nextHeight > tip.height() || !ChainAccess.hasReversalEvidence(head, branch.getEpoch())
            ? null
            : chain.findDisplacement(head.history(), branch.getEpoch(), nextHeight);
    if (displacement == null) {
      return false;
    }
    BlockId id = branch.listOwnBlocks().get((int) (nextHeight - firstHeight));
    List<DisplacedEntry> entries =
        DisplacedEntry.listEntries(
                branch.getEpoch(), id, chain.getResults(), this::isTransferOfBank)
            .stream()
            .filter(this::isReported)
            .toList();
    if (!entries.isEmpty()) {
      Wire.DisplacedBlock.Builder displaced = encodeReversals(head, view, entries);
      if (displaced == null) {
        return false;
      }
      batch.setDisplaced(
          displaced
              .setDisplacement(displacement)
              .addAllProofs(WireCodec.encodeValues(head.proofs())));
    }
    segmentHeights.put(tipHash, nextHeight);
    return true;
  }

  /** Returns null while a current result has no proof under {@code head}. */
  private Wire.DisplacedBlock.@Nullable Builder encodeReversals(
      ChainHead head, BranchView view, List<DisplacedEntry> entries) {
    Wire.DisplacedBlock.Builder displaced = Wire.DisplacedBlock.newBuilder();
    Wire.BlockReceipts.Builder receipts =
        WireCodec.encodeBlockProof(view.createBlockProof(entries.getFirst().previous().getHeader()))
            .toBuilder();
    Map<Long, Wire.BlockReceipts.Builder> currentByHeight = new TreeMap<>();
    for (DisplacedEntry entry : entries) {
      receipts.addResults(
          ReceiptLookup.encodeResult(entry.previous().block(), entry.previous().leafIndex()));
      displaced.addDispositions(WireCodec.encodeDisposition(entry.getDisposition()));
      ResultReader.Result current = entry.current();
      if (current == null) {
        continue;
      }
      Wire.BlockReceipts.Builder block = currentByHeight.get(current.getHeader().height());
      if (block == null) {
        BlockProof proof = chain.createReader(head).findBlockProof(current.getHeader());
        if (proof == null) {
          return null;
        }
        block = WireCodec.encodeBlockProof(proof).toBuilder();
        currentByHeight.put(current.getHeader().height(), block);
      }
      block.addResults(ReceiptLookup.encodeResult(current.block(), current.leafIndex()));
    }
    currentByHeight.values().forEach(displaced::addCurrent);
    return displaced.setReceipts(receipts);
  }

  /** A payee learns nothing of a transfer that never applied. */
  private boolean isReported(DisplacedEntry entry) {
    boolean isSender = Ids.getGatewayBank(entry.previous().getContent().gatewayId()) == bank;
    boolean wasApplied = entry.previous().getOutcome() == Outcome.APPLIED;
    return entry.getDisposition() == Disposition.REVERTED
        ? wasApplied || isSender
        : wasApplied && includeSaved;
  }

  private boolean isTransferOfBank(Batch batch, int index) {
    return batch.getOperationKind(index) == Operation.TRANSFER
        && (Ids.getAccountBank(batch.getDebitAccount(index)) == bank
            || Ids.getAccountBank(batch.getCreditAccount(index)) == bank);
  }
}
