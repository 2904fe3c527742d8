package org.zinnia.storage.payment;

import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.zinnia.protocol.block.Block;
import org.zinnia.protocol.block.FullBlock;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.chain.EntryPayload;
import org.zinnia.protocol.chain.Instance;
import org.zinnia.protocol.chain.Rank;
import org.zinnia.protocol.entry.Batch;
import org.zinnia.protocol.entry.Horizon;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.Outcome;
import org.zinnia.protocol.entry.UnsignedBatchBuilder;
import org.zinnia.protocol.hash.Digest;
import org.zinnia.storage.TestData;

/** Linked blocks of transfers, each of which is a function of its number. */
final class PaymentBlocks {
  private static final int BANK_COUNT = 31;

  private PaymentBlocks() {}

  static int getBank(long number) {
    return (int) (number % BANK_COUNT);
  }

  /** Words 0 and 1 are the id, and words 2 and 3 the reference. */
  static long getWord(long number, int wordIndex) {
    long value = (4 * number + wordIndex + 1) * 0x9e3779b97f4a7c15L;
    value = (value ^ value >>> 30) * 0xbf58476d1ce4e5b9L;
    value = (value ^ value >>> 27) * 0x94d049bb133111ebL;
    return value ^ value >>> 31;
  }

  static Batch createBatch(long firstNumber, int count, boolean isLegacy) {
    var builder = new UnsignedBatchBuilder(0, Batch.UNKNOWN_ORIGIN, count, isLegacy);
    for (long number = firstNumber; number < firstNumber + count; number++) {
      builder.addTransfer(
          Ids.createGatewayId(getBank(number), 1),
          isLegacy ? 0 : getWord(number, 0),
          isLegacy ? number : getWord(number, 1),
          1,
          2,
          3,
          getWord(number, 2),
          getWord(number, 3));
    }
    return builder.buildBatches().getFirst();
  }

  /** Applies every entry. */
  static FullBlock createBlock(@Nullable BlockHeader parent, List<Batch> batches) {
    return createBlock(
        parent, 0, batches, new byte[batches.stream().mapToInt(Batch::getEntryCount).sum()]);
  }

  /** Different values of {@code view} give different blocks. */
  static FullBlock createBlock(
      @Nullable BlockHeader parent, long view, List<Batch> batches, byte[] outcomes) {
    int resultCount = 0;
    for (byte outcome : outcomes) {
      resultCount += Outcome.fromCode(outcome).isSkipped() ? 0 : 1;
    }
    boolean isLegacy = batches.stream().anyMatch(Batch::isLegacy);
    var header =
        new BlockHeader(
            TestData.CHAIN_ID,
            0,
            Instance.MAIN,
            view,
            parent == null ? 0 : parent.height() + 1,
            parent == null ? Digest.ZERO : parent.computeId().hash(),
            Rank.ZERO,
            Digest.ZERO,
            Digest.ZERO,
            Digest.ZERO,
            resultCount,
            Digest.ZERO,
            (parent == null ? 0 : parent.entryCount()) + resultCount,
            0,
            isLegacy ? 0 : BlockHeader.RULES_V4,
            1,
            isLegacy ? null : Horizon.ZERO);
    var payload = new EntryPayload(Collections.nCopies(batches.size(), Digest.ZERO), outcomes);
    return new FullBlock(new Block(header, payload, null), batches);
  }
}
