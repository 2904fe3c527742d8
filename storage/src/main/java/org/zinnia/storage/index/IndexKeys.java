package org.zinnia.storage.index;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Comparator;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.codec.ByteReader;
import org.zinnia.protocol.codec.ByteWriter;

/** The keys of the index. The first byte is the kind; keys sort as unsigned bytes. */
public final class IndexKeys {
  public static final int MAXIMUM_LENGTH = 255;
  static final Comparator<byte[]> ORDER = Arrays::compareUnsigned;

  private static final byte CHAIN_STATE = 0;
  private static final byte DOCUMENT = 1;
  private static final byte BLOCK = 2;
  private static final byte COMMIT = 3;
  private static final byte HISTORY_NODE = 4;
  private static final byte SEQUENCE_BUCKET = 5;
  private static final byte UNINDEXED_BLOCKS = 6;
  private static final byte RESET_HISTORY = 7;
  private static final byte SEQUENCE_POINTERS = 8;

  private IndexKeys() {}

  static byte[] createChainStateKey() {
    return new byte[] {CHAIN_STATE};
  }

  static byte[] createUnindexedBlocksKey() {
    return new byte[] {UNINDEXED_BLOCKS};
  }

  static byte[] createResetHistoryKey() {
    return new byte[] {RESET_HISTORY};
  }

  public static byte[] createDocumentKey(String name) {
    byte[] nameBytes = name.getBytes(StandardCharsets.UTF_8);
    if (nameBytes.length >= MAXIMUM_LENGTH) {
      throw new IllegalArgumentException(
          "document name of " + nameBytes.length + " bytes exceeds " + (MAXIMUM_LENGTH - 1));
    }
    return ByteBuffer.allocate(1 + nameBytes.length).put(DOCUMENT).put(nameBytes).array();
  }

  static byte[] createBlockKey(BlockId id) {
    return new ByteWriter(41).writeByte(BLOCK).write(id).toBytes();
  }

  static boolean isBlockKey(byte[] key) {
    return key[0] == BLOCK;
  }

  static BlockId parseBlockKey(byte[] key) {
    return ByteReader.decode(ByteBuffer.wrap(key, 1, key.length - 1), BlockId::read);
  }

  static byte[] createCommitKey(long height) {
    return ByteBuffer.allocate(9).put(COMMIT).putLong(height).array();
  }

  static boolean isCommitKey(byte[] key) {
    return key[0] == COMMIT;
  }

  static long parseCommitKey(byte[] key) {
    return ByteBuffer.wrap(key).getLong(1);
  }

  /** The node's last height precedes its level, so that tables have disjoint key ranges. */
  static byte[] createHistoryNodeKey(long resetPosition, int level, long index) {
    return ByteBuffer.allocate(18)
        .put(HISTORY_NODE)
        .putLong(resetPosition)
        .putLong(((index + 1) << level) - 1)
        .put((byte) level)
        .array();
  }

  static byte[] createSequenceKey(int gatewayId, long bucket) {
    return ByteBuffer.allocate(13).put(SEQUENCE_BUCKET).putInt(gatewayId).putLong(bucket).array();
  }

  static boolean isSequenceKey(byte[] key) {
    return key[0] == SEQUENCE_BUCKET;
  }

  static int parseGatewayId(byte[] sequenceKey) {
    return ByteBuffer.wrap(sequenceKey).getInt(1);
  }

  static long parseFirstSequence(byte[] sequenceKey) {
    return ByteBuffer.wrap(sequenceKey).getLong(5) << Byte.SIZE;
  }

  static byte[] createPointerKey(int gatewayId, long sequence) {
    long page = Long.divideUnsigned(sequence, SequenceFiles.PAGE_SEQUENCE_COUNT);
    return ByteBuffer.allocate(13).put(SEQUENCE_POINTERS).putInt(gatewayId).putLong(page).array();
  }

  /** Its value has one pointer into each file that the table's other pointers use. */
  static byte[] createFileListKey() {
    return new byte[] {SEQUENCE_POINTERS};
  }

  static boolean isPointerKey(byte[] key) {
    return key[0] == SEQUENCE_POINTERS;
  }

  /**
   * Sequence buckets and pointers accumulate; for every other kind the newer value replaces the
   * older.
   */
  static byte[] mergeValues(byte[] key, byte[] older, byte[] newer) {
    if (!isSequenceKey(key) && !isPointerKey(key)) {
      return newer;
    }
    return ByteBuffer.allocate(older.length + newer.length).put(older).put(newer).array();
  }
}
