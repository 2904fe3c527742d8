package org.zinnia.protocol.receipt;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.chain.BlockProof;
import org.zinnia.protocol.chain.EntryPayload;
import org.zinnia.protocol.codec.ByteReader;
import org.zinnia.protocol.codec.ByteWriter;
import org.zinnia.protocol.codec.Encodable;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.entry.EntryContent;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.entry.Outcome;
import org.zinnia.protocol.epoch.BlockVerdict;
import org.zinnia.protocol.epoch.EpochHistory;
import org.zinnia.protocol.hash.Digest;
import org.zinnia.protocol.hash.Merkle;
import org.zinnia.protocol.hash.PathCache;

/** Certifies that an entry executed with an outcome. {@link #verify} gives its verdict. */
public record Receipt(
    EntryContent content,
    Outcome outcome,
    int leafIndex,
    List<Digest> resultsPath,
    BlockProof blockProof)
    implements Encodable {

  public static Receipt read(ByteReader reader) {
    return new Receipt(
        EntryContent.read(reader),
        Outcome.read(reader),
        reader.readInt("leafIndex", EntryPayload.MAXIMUM_ENTRY_COUNT),
        reader.readList("resultsPath", Merkle.MAXIMUM_PATH_LENGTH, Digest::read),
        BlockProof.read(reader));
  }

  @Override
  public void write(ByteWriter writer) {
    writer
        .write(content)
        .write(outcome)
        .writeInt(leafIndex)
        .writeList(resultsPath)
        .write(blockProof);
  }

  /** Returns whether this rejects a transfer because its reference is paid. */
  public boolean isDuplicateTransfer() {
    return outcome == Outcome.REJECTED_DUPLICATE_REPAYMENT
        && content.operation() instanceof Operation.Transfer;
  }

  /** Returns the epoch of the certificate, which can be later than that of the block. */
  public int getEpoch() {
    return blockProof.certificate().statement().epoch();
  }

  public Receipt withBlockProof(BlockProof proof) {
    return new Receipt(content, outcome, leafIndex, resultsPath, proof);
  }

  /**
   * Throws if the receipt is invalid. A valid receipt of a closed epoch need not be in the history.
   */
  public BlockVerdict verify(EpochHistory history) {
    verifyInclusion();
    return history.verifyBlockProof(blockProof);
  }

  /** Checks only the path to the block header, for callers that cache verified block proofs. */
  public void verifyInclusion() {
    verifyInclusion(null);
  }

  /** The same for one of many receipts of a block, in the order of their leaves. */
  public void verifyInclusion(@Nullable PathCache cache) {
    BlockHeader header = blockProof.header();
    Digest root =
        Merkle.computeRoot(
            content.hashResult(outcome), leafIndex, header.resultCount(), resultsPath, cache);
    InvalidDataException.require(
        root.equals(header.resultsRoot()),
        "the entry and outcome are not in the block at height %d",
        header.height());
  }

  /** Returns one proof for each run of {@code receipts} that shares a block. */
  public static List<BlockProof> listBlockProofs(List<Receipt> receipts) {
    List<BlockProof> proofs = new ArrayList<>();
    for (Receipt receipt : receipts) {
      if (proofs.isEmpty() || !proofs.getLast().header().equals(receipt.blockProof.header())) {
        proofs.add(receipt.blockProof);
      }
    }
    return proofs;
  }
}
