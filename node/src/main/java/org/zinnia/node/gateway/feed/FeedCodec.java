package org.zinnia.node.gateway.feed;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.zinnia.client.grpc.CompactResults;
import org.zinnia.client.grpc.PackedResults;
import org.zinnia.client.grpc.Wire;
import org.zinnia.client.grpc.WireCodec;
import org.zinnia.history.feed.BlockEvents;
import org.zinnia.history.feed.BlockReversals;
import org.zinnia.history.feed.CurrentResults;
import org.zinnia.history.feed.FeedBatch;
import org.zinnia.history.feed.FeedCursor;
import org.zinnia.history.feed.PassedBlock;
import org.zinnia.history.receipt.ResultLeaf;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.chain.BlockProof;
import org.zinnia.protocol.codec.Encodable;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.hash.Digest;
import org.zinnia.protocol.receipt.Receipt;

/** Converts a feed's cursors and batches to and from their messages. */
record FeedCodec(
    Digest chainId, int bank, boolean sharesPaths, boolean packsResults, boolean isCompact) {

  /** Throws {@link InvalidDataException} for a cursor that is malformed or of another feed. */
  FeedCursor decodeCursor(Wire.WatchEventsRequest request) {
    Wire.EventCursor cursor = request.getCursor();
    WireCodec.requireCursorOwner(cursor, chainId, bank);
    InvalidDataException.require(cursor.getStartHeight() >= 0, "start_height is not below 2^63");
    Map<Digest, FeedCursor.BranchPosition> branches = new LinkedHashMap<>();
    for (Wire.EventCursor.SegmentPosition segment : cursor.getSegmentsList()) {
      branches.put(
          WireCodec.decodeValue(segment.getTipHash(), Digest::read),
          new FeedCursor.BranchPosition(segment.getHeight(), segment.getLeafIndex()));
    }
    return new FeedCursor(
        Math.max(cursor.getEpoch(), request.getKnownEpoch()),
        cursor.getStartHeight(),
        decodePosition(cursor),
        branches);
  }

  Wire.EventBatch.Builder encodeBatch(FeedBatch batch, FeedCursor cursor) {
    Wire.EventBatch.Builder message =
        Wire.EventBatch.newBuilder()
            .setCursor(encodeCursor(cursor))
            .addAllBlocks(Lists.transform(batch.blocks(), this::encodeEvents))
            .setReversals(
                switch (batch.state()) {
                  case CURRENT -> Wire.EventBatch.Reversals.REVERSALS_DELIVERED;
                  case REVERSING, BEHIND -> Wire.EventBatch.Reversals.REVERSALS_REMAINING;
                  case UNPROVEN_REVERSALS -> Wire.EventBatch.Reversals.REVERSALS_UNPROVEN;
                });
    BlockReversals reversals = batch.displaced();
    return reversals == null
        ? message
        : message.setDisplaced(
            encodeReversals(reversals).setWithdrawsEvents(batch.withdrawsEvents()));
  }

  Wire.EventBatch.PassedBlock.Builder encodePassedBlock(PassedBlock block) {
    return Wire.EventBatch.PassedBlock.newBuilder()
        .setBlockProof(WireCodec.encodeValue(block.proof()))
        .setDisplacement(WireCodec.encodeDisplacement(block.displacement()));
  }

  private static FeedCursor.Position decodePosition(Wire.EventCursor cursor) {
    if (cursor.getBlockHash().isEmpty()) {
      return FeedCursor.Position.createStart(cursor.getHeight());
    }
    BlockId id =
        new BlockId(cursor.getHeight(), WireCodec.decodeValue(cursor.getBlockHash(), Digest::read));
    if (cursor.getBlockProof().isEmpty()) {
      // The first version did not record the last event, so it can be in the cursor's own block.
      return new FeedCursor.Position(id.height(), id.hash(), cursor.getFinalHeight(), null, id);
    }
    return new FeedCursor.Position(
        id.height(),
        id.hash(),
        cursor.getFinalHeight(),
        WireCodec.decodeValue(cursor.getBlockProof(), BlockProof::read),
        cursor.getEventBlock().isEmpty()
            ? null
            : WireCodec.decodeValue(cursor.getEventBlock(), BlockId::read));
  }

  private Wire.EventCursor.Builder encodeCursor(FeedCursor cursor) {
    FeedCursor.Position position = cursor.position();
    Wire.EventCursor.Builder message =
        Wire.EventCursor.newBuilder()
            .setChainId(WireCodec.encodeValue(chainId))
            .setBank(bank)
            .setEpoch(cursor.epoch())
            .setStartHeight(cursor.startHeight())
            .setHeight(position.height())
            .setFinalHeight(position.finalHeight())
            .setBlockHash(encodeOptional(position.hash()))
            .setBlockProof(encodeOptional(position.proof()))
            .setEventBlock(encodeOptional(position.eventBlock()));
    cursor
        .branches()
        .forEach(
            (tipHash, branch) ->
                message
                    .addSegmentsBuilder()
                    .setTipHash(WireCodec.encodeValue(tipHash))
                    .setHeight(branch.height())
                    .setLeafIndex(branch.leafIndex()));
    return message;
  }

  private Wire.DisplacedBlock.Builder encodeReversals(BlockReversals reversals) {
    return Wire.DisplacedBlock.newBuilder()
        .setReceipts(encodeEvents(reversals.getDisplacedResults()))
        .addAllDispositions(
            isCompact
                ? List.of()
                : Lists.transform(
                    reversals.entries(),
                    entry -> WireCodec.encodeDisposition(entry.getDisposition())))
        .addAllCurrent(
            Lists.transform(reversals.listCurrentResults(isCompact), this::encodeCurrent))
        .setDisplacement(WireCodec.encodeDisplacement(reversals.block().displacement()))
        .addAllProofs(WireCodec.encodeValues(reversals.causes()));
  }

  private Wire.BlockReceipts encodeCurrent(CurrentResults current) {
    BlockEvents events = current.results();
    int[] displacedIndexes = current.displacedIndexes();
    if (displacedIndexes == null) {
      return encodeEvents(events);
    }
    Wire.BlockReceipts.Builder block = WireCodec.encodeBlockProof(events.proof()).toBuilder();
    int[] leafIndexes = new int[displacedIndexes.length];
    Arrays.setAll(leafIndexes, index -> events.leaves().get(index).leafIndex());
    CompactResults.writeReferences(events.tree(), leafIndexes, displacedIndexes, block);
    return block.build();
  }

  /** Returns null if an entry has a sequence number. */
  private static Wire.@Nullable BlockReceipts encodeRecords(BlockEvents events) {
    int[] leafIndexes = new int[events.leaves().size()];
    byte[] records = new byte[leafIndexes.length * CompactResults.RECORD_LENGTH];
    for (int index = 0; index < leafIndexes.length; index++) {
      ResultLeaf leaf = events.leaves().get(index);
      if (leaf.batch().hasSequence(leaf.index())) {
        return null;
      }
      int offset = index * CompactResults.RECORD_LENGTH;
      leafIndexes[index] = leaf.leafIndex();
      records[offset + leaf.batch().copyContent(leaf.index(), records, offset)] =
          leaf.outcome().getCode();
    }
    Wire.BlockReceipts.Builder block = WireCodec.encodeBlockProof(events.proof()).toBuilder();
    CompactResults.writeRecords(events.tree(), leafIndexes, records, block);
    return block.build();
  }

  private Wire.BlockReceipts encodeEvents(BlockEvents events) {
    Wire.BlockReceipts compact = isCompact ? encodeRecords(events) : null;
    if (compact != null) {
      return compact;
    }
    if (!packsResults) {
      return encodeBlock(events.createReceipts());
    }
    PackedResults results = new PackedResults();
    for (ResultLeaf leaf : events.leaves()) {
      results.addResult(leaf.leafIndex(), leaf.copyContent(), leaf.outcome());
    }
    return results
        .writeResults(events.tree(), WireCodec.encodeBlockProof(events.proof()).toBuilder())
        .build();
  }

  private Wire.BlockReceipts encodeBlock(List<Receipt> receipts) {
    return WireCodec.encodeBlockProof(receipts.getFirst().blockProof()).toBuilder()
        .addAllResults(WireCodec.encodeResults(receipts, sharesPaths))
        .build();
  }

  private static ByteString encodeOptional(@Nullable Encodable value) {
    return value == null ? ByteString.EMPTY : WireCodec.encodeValue(value);
  }
}
