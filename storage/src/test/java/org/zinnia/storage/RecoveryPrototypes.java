package org.zinnia.storage;

import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.zinnia.ledger.api.BlockSource;
import org.zinnia.ledger.snapshot.LedgerSnapshot;
import org.zinnia.protocol.block.Block;
import org.zinnia.protocol.block.CompactBlock;
import org.zinnia.protocol.block.FullBlock;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.chain.EntryPayload;
import org.zinnia.protocol.entry.Batch;

/** Two encodings that {@link RecoveryBenchmark} measures: shared entries, and a state hint. */
final class RecoveryPrototypes {
  /** {@code numbers} has the id of each shared entry, after the number of rows before it. */
  record SharedBlock(Block block, CompactBlock rows, byte[] numbers) {
    int getLength() {
      return block.getEntryPayload().outcomes().length
          - rows.getBlock().getEntryPayload().outcomes().length
          + rows.getLength()
          + numbers.length;
    }
  }

  /** Locates the entries of the requester's own branch. It assumes that numbers start at 0. */
  static final class OwnBranch {
    private final BlockSource store;
    private final List<BlockId> ids;
    private final Int2ObjectOpenHashMap<LongArrayList> addresses = new Int2ObjectOpenHashMap<>();

    OwnBranch(BlockSource store, List<BlockId> ids) {
      this.store = store;
      this.ids = ids;
      for (int blockIndex = 0; blockIndex < ids.size(); blockIndex++) {
        List<Batch> batches = store.getBlock(ids.get(blockIndex)).batches();
        for (int batchIndex = 0; batchIndex < batches.size(); batchIndex++) {
          Batch batch = batches.get(batchIndex);
          for (int index = 0; index < batch.getEntryCount(); index++) {
            addresses
                .computeIfAbsent(batch.getGatewayId(index), (int _) -> new LongArrayList())
                .add((long) blockIndex << 32 | (long) batchIndex << 16 | index);
          }
        }
      }
    }

    /** The holder would take this from the requester's intervals of used numbers. */
    boolean hasEntry(int gatewayId, long sequence) {
      LongArrayList list = addresses.get(gatewayId);
      return list != null && sequence < list.size();
    }

    SharedBlock encodeBlock(FullBlock whole) {
      FullBlock block = whole.retainResults();
      int entryCount = block.getOutcomes().length;
      var rows = new Batch.Builder(0, Batch.UNKNOWN_ORIGIN, entryCount);
      ByteBuffer numbers = ByteBuffer.allocate(16 * entryCount);
      int previousId = 0;
      int runLength = 0;
      int rowCount = 0;
      for (Batch batch : block.batches()) {
        for (int index = 0; index < batch.getEntryCount(); index++) {
          if (hasEntry(batch.getGatewayId(index), batch.getSequence(index))) {
            writeVarint(runLength, numbers);
            writeSigned((long) batch.getGatewayId(index) - previousId, numbers);
            writeVarint(batch.getSequence(index), numbers);
            previousId = batch.getGatewayId(index);
            runLength = 0;
          } else {
            rows.addContent(batch, index);
            runLength++;
            rowCount++;
          }
        }
      }
      writeVarint(runLength, numbers);
      var rest =
          new Block(block.getHeader(), new EntryPayload(List.of(), new byte[rowCount]), null);
      return new SharedBlock(
          block.block(),
          CompactBlock.encodeLossless(new FullBlock(rest, rows.buildBatches())),
          Arrays.copyOf(numbers.array(), numbers.position()));
    }

    /** The benchmark's blocks have at most one batch of rows. */
    FullBlock decodeBlock(SharedBlock shared) {
      List<Batch> rows = shared.rows.decodeBlock().batches();
      int entryCount = shared.block.getEntryPayload().outcomes().length;
      var entries = new Batch.Builder(0, Batch.UNKNOWN_ORIGIN, entryCount);
      ByteBuffer numbers = ByteBuffer.wrap(shared.numbers);
      int gatewayId = 0;
      int ownIndex = -1;
      List<Batch> ownBatches = List.of();
      for (int rowIndex = 0; ; ) {
        for (long count = readVarint(numbers); count > 0; count--) {
          entries.addContent(rows.getFirst(), rowIndex++);
        }
        if (!numbers.hasRemaining()) {
          return new FullBlock(shared.block, entries.buildBatches());
        }
        gatewayId += (int) readSigned(numbers);
        long address = addresses.get(gatewayId).getLong((int) readVarint(numbers));
        if (address >>> 32 != ownIndex) {
          ownIndex = (int) (address >>> 32);
          ownBatches = store.getBlock(ids.get(ownIndex)).batches();
        }
        entries.addContent(ownBatches.get((char) (address >>> 16)), (char) address);
      }
    }
  }

  private RecoveryPrototypes() {}

  /** Encodes each chunk of {@code next} whole, or as its changed words, counted from the end. */
  static byte[] encodeHint(LedgerSnapshot base, LedgerSnapshot next) {
    ByteBuffer hint = ByteBuffer.allocate(64 << 20);
    for (int index = 0; index < next.getChunkCount(); index++) {
      byte[] chunk = next.getChunk(index);
      byte[] baseChunk = base.getChunk(index);
      int start = chunk.length % Long.BYTES;
      if (chunk.length != baseChunk.length
          || !Arrays.equals(chunk, 0, start, baseChunk, 0, start)) {
        writeVarint(chunk.length, hint);
        hint.put(chunk);
        continue;
      }
      writeVarint(0, hint);
      ByteBuffer words = ByteBuffer.wrap(chunk);
      ByteBuffer baseWords = ByteBuffer.wrap(baseChunk);
      int previousEnd = start;
      for (int offset = start; offset < chunk.length; offset += Long.BYTES) {
        long difference = words.getLong(offset) - baseWords.getLong(offset);
        if (difference != 0) {
          writeVarint(1 + (offset - previousEnd) / Long.BYTES, hint);
          writeSigned(difference, hint);
          previousEnd = offset + Long.BYTES;
        }
      }
      writeVarint(0, hint);
    }
    return Arrays.copyOf(hint.array(), hint.position());
  }

  static LedgerSnapshot applyHint(LedgerSnapshot base, byte[] bytes) {
    ByteBuffer hint = ByteBuffer.wrap(bytes);
    List<byte[]> chunks = new ArrayList<>();
    while (hint.hasRemaining()) {
      int length = (int) readVarint(hint);
      byte[] chunk = length == 0 ? base.getChunk(chunks.size()) : new byte[length];
      chunks.add(chunk);
      if (length > 0) {
        hint.get(chunk);
        continue;
      }
      ByteBuffer words = ByteBuffer.wrap(chunk);
      int offset = chunk.length % Long.BYTES - Long.BYTES;
      for (long step = readVarint(hint); step > 0; step = readVarint(hint)) {
        offset += (int) step * Long.BYTES;
        words.putLong(offset, words.getLong(offset) + readSigned(hint));
      }
    }
    return LedgerSnapshot.fromChunks(chunks);
  }

  private static void writeSigned(long value, ByteBuffer output) {
    writeVarint(value << 1 ^ value >> 63, output);
  }

  private static long readSigned(ByteBuffer input) {
    long zigzag = readVarint(input);
    return zigzag >>> 1 ^ -(zigzag & 1);
  }

  private static void writeVarint(long value, ByteBuffer output) {
    long remaining = value;
    for (; (remaining & ~0x7fL) != 0; remaining >>>= 7) {
      output.put((byte) (remaining | 0x80));
    }
    output.put((byte) remaining);
  }

  private static long readVarint(ByteBuffer input) {
    long value = 0;
    for (int shift = 0; ; shift += 7) {
      byte next = input.get();
      value |= (next & 0x7fL) << shift;
      if (next >= 0) {
        return value;
      }
    }
  }
}
