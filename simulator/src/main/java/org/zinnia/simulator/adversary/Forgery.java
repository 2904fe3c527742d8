package org.zinnia.simulator.adversary;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.chain.Statement;
import org.zinnia.protocol.codec.ByteWriter;
import org.zinnia.protocol.crypto.Signature;
import org.zinnia.protocol.entry.Batch;
import org.zinnia.protocol.entry.EntryId;
import org.zinnia.protocol.entry.Group;
import org.zinnia.protocol.entry.Horizon;
import org.zinnia.protocol.entry.Operation;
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

  /** Returns a copy of {@code batch} whose last signature is invalid. */
  public static Batch corruptBatch(Batch batch) {
    if (batch.isLegacy()) {
      return Batch.decodeLegacyEntries(
          batch.getEpoch(), batch.getOrigin(), flipLastBit(batch.getLegacyEntryBytes()));
    }
    ByteWriter groups = new ByteWriter();
    IntStream.range(0, batch.getGroupCount()).mapToObj(batch::getGroup).forEach(groups::write);
    return Batch.decodeGroups(
        batch.getEpoch(), batch.getOrigin(), ByteBuffer.wrap(flipLastBit(groups.toBytes())));
  }

  /** Each entry is a group of a later epoch, so it is skipped without a signature check. */
  public static Batch createJunkBatch(int epoch, int origin, int entryCount, long nonce) {
    Group.Item item = new Group.Item(new EntryId(1, nonce), new Operation.Cancel());
    Group group =
        new Group(
            epoch + 1, 0, Horizon.ZERO, List.of(item), Signature.of(new byte[Signature.LENGTH]));
    return Batch.of(epoch, origin, Collections.nCopies(entryCount, group));
  }
}
