package org.zinnia.client.grpc;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.zinnia.protocol.chain.BlockProof;
import org.zinnia.protocol.codec.ByteReader;
import org.zinnia.protocol.codec.ByteWriter;
import org.zinnia.protocol.codec.Encodable;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.entry.Disposition;
import org.zinnia.protocol.entry.EntryContent;
import org.zinnia.protocol.entry.EntryId;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.Outcome;
import org.zinnia.protocol.epoch.DisplacedSegment;
import org.zinnia.protocol.epoch.EpochHistory;
import org.zinnia.protocol.epoch.EpochRecord;
import org.zinnia.protocol.evidence.Proof;
import org.zinnia.protocol.hash.Digest;
import org.zinnia.protocol.receipt.Receipt;
import org.zinnia.protocol.receipt.ReversalProof;

/** Converts between protocol types and messages. Decoding throws {@link InvalidDataException}. */
public final class WireCodec {
  private WireCodec() {}

  public static ByteString encodeValue(Encodable value) {
    return UnsafeByteOperations.unsafeWrap(value.encode());
  }

  public static List<ByteString> encodeValues(List<? extends Encodable> values) {
    return values.stream().map(WireCodec::encodeValue).toList();
  }

  public static <T> T decodeValue(ByteString bytes, Function<ByteReader, T> decoder) {
    return ByteReader.decode(bytes.asReadOnlyByteBuffer(), decoder);
  }

  /** Returns the concatenation of {@code ids}. */
  public static ByteString encodeIds(Collection<EntryId> ids) {
    ByteWriter writer = new ByteWriter(ids.size() * EntryId.LENGTH);
    ids.forEach(writer::write);
    return UnsafeByteOperations.unsafeWrap(writer.toBuffer());
  }

  public static List<EntryId> decodeIds(ByteString bytes) {
    return decodeValue(
        bytes, reader -> reader.readElements(bytes.size() / EntryId.LENGTH, EntryId::read));
  }

  public static List<Proof> decodeProofs(List<ByteString> proofs) {
    InvalidDataException.require(
        proofs.size() <= 2 * Ids.MAXIMUM_BANK_COUNT, "%d proofs are too many", proofs.size());
    return proofs.stream().map(proof -> decodeValue(proof, Proof::read)).toList();
  }

  public static ByteString encodeDecisionHash(EpochRecord record) {
    return encodeValue(record.blockProof().header().computeId().hash());
  }

  public static ByteString encodePath(List<Digest> path) {
    byte[] hashes = new byte[path.size() * Digest.LENGTH];
    for (int index = 0; index < path.size(); index++) {
      path.get(index).copyTo(hashes, index * Digest.LENGTH);
    }
    return UnsafeByteOperations.unsafeWrap(hashes);
  }

  public static List<Digest> decodePath(ByteString hashes) {
    return new PackedPath(hashes.toByteArray());
  }

  public static ByteString encodeDisplacement(ReversalProof.@Nullable Displacement displacement) {
    return displacement == null
        ? ByteString.EMPTY
        : encodeValue(displacement.survivingHash()).concat(encodePath(displacement.historyPath()));
  }

  public static ReversalProof.@Nullable Displacement decodeDisplacement(ByteString bytes) {
    List<Digest> hashes = decodePath(bytes);
    return hashes.isEmpty()
        ? null
        : new ReversalProof.Displacement(
            hashes.getFirst(), List.copyOf(hashes.subList(1, hashes.size())));
  }

  /** Returns whether the replica is stale for a cause of its own, and not for an epoch change. */
  public static boolean isBehind(Wire.ReplicaView view) {
    return switch (view.getState()) {
      case REPLICA_STATE_CONFLICT, REPLICA_STATE_RECOVERING, REPLICA_STATE_RECONFIGURING -> false;
      default -> view.getStale();
    };
  }

  /** Counts the displaced blocks that a cursor has passed, as far as the records list them. */
  public static long countReversedBlocks(Wire.EventCursor cursor, EpochHistory history) {
    Map<ByteString, Long> heights = new HashMap<>();
    cursor
        .getSegmentsList()
        .forEach(segment -> heights.put(segment.getTipHash(), segment.getHeight()));
    long count = 0;
    for (EpochRecord record : history.getRecords()) {
      for (DisplacedSegment segment : record.decision().displaced()) {
        long height = heights.getOrDefault(encodeValue(segment.tip().hash()), 0L);
        count += Math.max(0, Math.min(height, segment.tip().height()) - segment.parentHeight());
      }
    }
    return count;
  }

  /** Accepts a cursor that names no chain, as a new one and those of the first version do. */
  public static void requireCursorOwner(Wire.EventCursor cursor, Digest chainId, int bank) {
    if (!cursor.getChainId().isEmpty()) {
      Digest cursorChainId = decodeValue(cursor.getChainId(), Digest::read);
      InvalidDataException.require(
          cursorChainId.equals(chainId) && cursor.getBank() == bank,
          "the cursor is of bank %d on chain %s, expected bank %d on chain %s",
          cursor.getBank(),
          cursorChainId,
          bank,
          chainId);
    }
  }

  /** Returns the receipts of a block without any result yet. */
  public static Wire.BlockReceipts encodeBlockProof(BlockProof proof) {
    return Wire.BlockReceipts.newBuilder()
        .setBlockProof(encodeValue(proof))
        .setFinality(encodeFinality(proof))
        .setCertificateEpoch(proof.certificate().statement().epoch())
        .build();
  }

  public static Wire.EntryResult.Builder encodeResult(
      ByteString content, Outcome outcome, int leafIndex, List<Digest> resultsPath) {
    return Wire.EntryResult.newBuilder()
        .setContent(content)
        .setOutcome(encodeOutcome(outcome))
        .setReason(encodeReason(outcome))
        .setLeafIndex(leafIndex)
        .setResultsPath(encodePath(resultsPath));
  }

  /**
   * Returns {@code receipts}, which are of one block. If {@code sharesPaths}, each path omits the
   * upper hashes that it has in common with the previous one.
   */
  public static List<Wire.EntryResult> encodeResults(List<Receipt> receipts, boolean sharesPaths) {
    List<Wire.EntryResult> results = new ArrayList<>(receipts.size());
    List<Digest> previous = List.of();
    for (Receipt receipt : receipts) {
      List<Digest> path = receipt.resultsPath();
      int sharedCount = 0;
      while (sharedCount < Math.min(path.size(), previous.size())
          && path.get(path.size() - 1 - sharedCount)
              .equals(previous.get(previous.size() - 1 - sharedCount))) {
        sharedCount++;
      }
      results.add(
          encodeResult(
                  encodeValue(receipt.content()),
                  receipt.outcome(),
                  receipt.leafIndex(),
                  path.subList(0, path.size() - sharedCount))
              .setSharedPathLength(sharedCount * Digest.LENGTH)
              .build());
      previous = sharesPaths ? path : previous;
    }
    return results;
  }

  /** Returns the receipts of {@code block}, which may share paths, without verifying them. */
  public static List<Receipt> decodeResults(Wire.BlockReceipts block, BlockProof proof) {
    List<Receipt> receipts = new ArrayList<>(block.getResultsCount());
    byte[] previous = {};
    for (Wire.EntryResult result : block.getResultsList()) {
      int sharedLength = result.getSharedPathLength();
      if (sharedLength < 0 || sharedLength > previous.length) {
        throw new InvalidDataException(
            "shared_path_length=%s exceeds the previous path of %d bytes"
                .formatted(Integer.toUnsignedString(sharedLength), previous.length));
      }
      int ownLength = result.getResultsPath().size();
      byte[] hashes = new byte[ownLength + sharedLength];
      result.getResultsPath().copyTo(hashes, 0);
      System.arraycopy(previous, previous.length - sharedLength, hashes, ownLength, sharedLength);
      receipts.add(createReceipt(result, new PackedPath(hashes), proof));
      previous = hashes;
    }
    return receipts;
  }

  /** Returns the receipt of {@code result}, which has its whole path, without verifying it. */
  public static Receipt decodeResult(Wire.EntryResult result, BlockProof proof) {
    return createReceipt(result, decodePath(result.getResultsPath()), proof);
  }

  public static Wire.Outcome encodeOutcome(@Nullable Outcome outcome) {
    if (outcome == null || outcome.isSkipped()) {
      return Wire.Outcome.OUTCOME_UNKNOWN;
    }
    return switch (outcome) {
      case APPLIED -> Wire.Outcome.OUTCOME_APPLIED;
      case CANCELLED -> Wire.Outcome.OUTCOME_CANCELLED;
      default -> Wire.Outcome.OUTCOME_REJECTED;
    };
  }

  public static Wire.RejectionReason encodeReason(Outcome outcome) {
    return Objects.requireNonNull(
        Wire.RejectionReason.forNumber(outcome.isRejected() ? outcome.getCode() : 0));
  }

  public static Wire.Finality encodeFinality(BlockProof proof) {
    return proof.isFinal() ? Wire.Finality.FINALITY_FINAL : Wire.Finality.FINALITY_SAVED;
  }

  public static Wire.Disposition encodeDisposition(Disposition disposition) {
    return switch (disposition) {
      case KEPT -> Wire.Disposition.DISPOSITION_KEPT;
      case REPLAYED -> Wire.Disposition.DISPOSITION_REPLAYED;
      case REVERTED -> Wire.Disposition.DISPOSITION_REVERTED;
    };
  }

  private static Receipt createReceipt(
      Wire.EntryResult result, List<Digest> path, BlockProof proof) {
    return new Receipt(
        decodeValue(result.getContent(), EntryContent::read),
        decodeOutcome(result),
        result.getLeafIndex(),
        path,
        proof);
  }

  private static Outcome decodeOutcome(Wire.EntryResult result) {
    int reason = result.getReasonValue();
    return switch (result.getOutcome()) {
      case OUTCOME_APPLIED -> Outcome.APPLIED;
      case OUTCOME_CANCELLED -> Outcome.CANCELLED;
      default -> {
        if (!Outcome.isRejectionCode(reason)) {
          throw new InvalidDataException("a receipt cannot have rejection reason " + reason);
        }
        yield Outcome.fromCode((byte) reason);
      }
    };
  }
}
