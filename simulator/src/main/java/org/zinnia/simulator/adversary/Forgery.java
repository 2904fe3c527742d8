package org.zinnia.simulator.adversary;

import java.nio.ByteBuffer;
import java.util.Arrays;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.chain.Statement;
import org.zinnia.protocol.codec.ByteWriter;
import org.zinnia.protocol.entry.Batch;
import org.zinnia.protocol.entry.Entry;
import org.zinnia.protocol.hash.Digest;

/** Altered copies of protocol values. */
public final class Forgery {
  private Forgery() {}

  /** The timestamp is the one header field that voters do not recompute. */
  static BlockHeader changeTimestamp(BlockHeader header) {
    return new BlockHeader(
        header.chainId(),
        header.epoch(),
        header.instance(),
        header.view(),
        header.height(),
        header.parentHash(),
        header.justifyRank(),
        header.justifyHash(),
        header.payloadDigest(),
        header.resultsRoot(),
        header.resultCount(),
        header.historyRoot(),
        header.entryCount(),
        header.checkpointHeight(),
        header.flags(),
        header.timestampMillis() + 1,
        header.horizon());
  }

  /**
   * Returns the statement for another block of the same rank; {@code variant} selects the block.
   */
  static Statement changeBlockHash(Statement statement, long variant) {
    Digest hash = Digest.compute(new ByteWriter().write(statement.blockHash()).writeLong(variant));
    return new Statement(
        statement.kind(),
        statement.epoch(),
        statement.instance(),
        statement.rank(),
        hash,
        statement.justifyRank(),
        statement.isLastInView(),
        statement.dataDigest());
  }

  static byte[] flipLastBit(byte[] bytes) {
    byte[] copy = Arrays.copyOf(bytes, Math.max(1, bytes.length));
    copy[copy.length - 1] ^= 1;
    return copy;
  }

  /** The entries are of a later epoch, so each is skipped without a signature check. */
  public static Batch createJunkBatch(int epoch, int origin, int entryCount, long nonce) {
    ByteBuffer entries = ByteBuffer.allocate(entryCount * Entry.LENGTH);
    for (int offset = 0; offset < entries.capacity(); offset += Entry.LENGTH) {
      entries.putInt(offset, epoch + 1).putLong(offset + 2 * Integer.BYTES, nonce);
    }
    return Batch.decodeLegacyEntries(epoch, origin, entries.array());
  }
}
