package org.zinnia.client.connection;

import com.google.common.collect.MapMaker;
import com.google.protobuf.ByteString;
import java.util.concurrent.ConcurrentMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.zinnia.client.grpc.Wire;
import org.zinnia.client.grpc.WireCodec;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.chain.BlockProof;
import org.zinnia.protocol.codec.ByteReader;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.epoch.BlockVerdict;
import org.zinnia.protocol.epoch.EpochHistory;

/**
 * The verified block proofs that some receipt still refers to. Replicas hold different certificates
 * of one block; any verified one of the same epoch and kind stands for the others. Thread-safe.
 */
public final class BlockCache {
  private record Key(
      BlockHeader header, int certificateEpoch, boolean isFinal, boolean hasWinnerPath) {
    /** Only verified headers are stored, and few of those share a height. */
    @Override
    public int hashCode() {
      return Long.hashCode(header.height());
    }
  }

  private final ConcurrentMap<Key, TrackedBlock> blocks;

  private final LongSupplier clock;
  private final AtomicLong resolutionCount = new AtomicLong();

  BlockCache(LongSupplier clock, boolean retainsUnusedBlocks) {
    blocks = (retainsUnusedBlocks ? new MapMaker() : new MapMaker().weakValues()).makeMap();
    this.clock = clock;
  }

  /** Throws {@link InvalidDataException} if the block is not cached and its proof is invalid. */
  public TrackedBlock verifyBlock(Wire.BlockReceipts receipts, EpochHistory history) {
    ByteString bytes = receipts.getBlockProof();
    BlockHeader header = readHeader(bytes);
    boolean isFinal = receipts.getFinality() == Wire.Finality.FINALITY_FINAL;
    // The proof of a closed epoch may have a winner path, which only decoding shows.
    TrackedBlock block =
        receipts.getCertificateEpoch() == history.getEpoch()
            ? blocks.get(new Key(header, receipts.getCertificateEpoch(), isFinal, false))
            : null;
    return block != null
        ? block
        : verifyBlock(WireCodec.decodeValue(bytes, BlockProof::read), history);
  }

  public TrackedBlock verifyBlock(BlockProof proof, EpochHistory history) {
    TrackedBlock block = blocks.get(createKey(proof));
    if (block != null) {
      return block;
    }
    history.verifyBlockProof(proof);
    return addVerifiedBlock(proof);
  }

  /**
   * Makes a saved block of the newest epoch final. The proof is decoded and verified only if a
   * receipt still waits for it. Returns the block, or null if no receipt refers to it. Throws
   * {@link InvalidDataException} if the proof is invalid.
   */
  public @Nullable TrackedBlock acceptFinalProof(ByteString bytes, EpochHistory history) {
    TrackedBlock block = blocks.get(new Key(readHeader(bytes), history.getEpoch(), false, false));
    if (block != null && !block.hasFinalProof()) {
      BlockProof proof = WireCodec.decodeValue(bytes, BlockProof::read);
      InvalidDataException.require(
          history.verifyBlockProof(proof) == BlockVerdict.FINAL,
          "the proof of height %d is not final",
          proof.header().height());
      block.setFinalProof(proof);
    }
    return block;
  }

  public TrackedBlock addVerifiedBlock(BlockProof proof) {
    return blocks.computeIfAbsent(
        createKey(proof),
        unused -> new TrackedBlock(proof, clock.getAsLong(), resolutionCount::incrementAndGet));
  }

  /** Returns a number that rises after any block has become final or displaced. */
  public long getResolutionCount() {
    return resolutionCount.get();
  }

  /** Verifies nothing. */
  public static BlockHeader readHeader(ByteString proof) {
    return BlockHeader.read(new ByteReader(proof.asReadOnlyByteBuffer()));
  }

  private static Key createKey(BlockProof proof) {
    return new Key(
        proof.header(),
        proof.certificate().statement().epoch(),
        proof.isFinal(),
        proof.winnerPath() != null);
  }
}
