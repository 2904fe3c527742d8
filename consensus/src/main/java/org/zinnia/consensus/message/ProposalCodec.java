package org.zinnia.consensus.message;

import java.nio.ByteBuffer;
import java.util.Arrays;
import org.zinnia.protocol.block.Block;
import org.zinnia.protocol.chain.EntryPayload;
import org.zinnia.protocol.codec.ByteReader;
import org.zinnia.protocol.codec.ByteWriter;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.entry.Outcome;

/**
 * The wire form of a proposed block: the block without its outcomes, and then their run-length
 * encoding. That takes three bytes if all entries are applied, and never more than one for each.
 */
final class ProposalCodec {
  /** Set in an outcome code that is followed by two bytes, the length of its run less one. */
  private static final int RUN_FLAG = 0x80;

  private static final int MINIMUM_RUN_LENGTH = 4;

  private ProposalCodec() {}

  static void writeBlock(ByteWriter writer, Block block) {
    writer
        .write(replaceOutcomes(block, new byte[0]))
        .writeSizedBytes(encodeRuns(block.getEntryPayload().outcomes()));
  }

  static Block readBlock(ByteReader reader) {
    Block block = Block.read(reader);
    byte[] runs = reader.readSizedBytes("outcome runs", EntryPayload.MAXIMUM_ENTRY_COUNT);
    Block completed = replaceOutcomes(block, decodeRuns(runs));
    InvalidDataException.require(
        block.getEntryPayload().outcomes().length == 0
            && Arrays.equals(runs, encodeRuns(completed.getEntryPayload().outcomes())),
        "the outcomes of the proposal at height %d are not encoded canonically",
        block.header().height());
    return completed;
  }

  private static Block replaceOutcomes(Block block, byte[] outcomes) {
    return block.payload() instanceof EntryPayload entries
        ? new Block(
            block.header(), new EntryPayload(entries.batchDigests(), outcomes), block.justify())
        : block;
  }

  private static byte[] encodeRuns(byte[] outcomes) {
    ByteWriter runs = new ByteWriter();
    for (int start = 0, length; start < outcomes.length; start += length) {
      int offset =
          Arrays.mismatch(
              outcomes, start, outcomes.length - 1, outcomes, start + 1, outcomes.length);
      length = offset < 0 ? outcomes.length - start : offset + 1;
      if (length < MINIMUM_RUN_LENGTH) {
        runs.writeBytes(outcomes, start, length);
      } else {
        runs.writeByte(RUN_FLAG | outcomes[start])
            .writeByte((length - 1) >> Byte.SIZE)
            .writeByte((length - 1) & 0xff);
      }
    }
    return runs.toBytes();
  }

  private static byte[] decodeRuns(byte[] runs) {
    ByteBuffer input = ByteBuffer.wrap(runs);
    byte[] outcomes = new byte[0];
    int count = 0;
    while (input.hasRemaining()) {
      byte token = input.get();
      boolean isRun = (token & RUN_FLAG) != 0 && input.remaining() >= Short.BYTES;
      byte code = isRun ? (byte) (token ^ RUN_FLAG) : token;
      int end = count + 1 + (isRun ? Short.toUnsignedInt(input.getShort()) : 0);
      if (!Outcome.isValidCode(code) || end > EntryPayload.MAXIMUM_ENTRY_COUNT) {
        throw new InvalidDataException("invalid run of outcome code=" + code + " to index=" + end);
      }
      if (end > outcomes.length) {
        outcomes = Arrays.copyOf(outcomes, Math.max(end, 2 * count));
      }
      Arrays.fill(outcomes, count, end, code);
      count = end;
    }
    return count == outcomes.length ? outcomes : Arrays.copyOf(outcomes, count);
  }
}
