package org.zinnia.protocol.entry;

import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.crypto.Signature;

/** The groups of a signed batch without their items: one row of header and signature for each. */
final class GroupTable {
  static final int ROW_LENGTH = Group.HEADER_LENGTH + Signature.LENGTH;
  static final int GATEWAY_OFFSET = 4;
  static final int HORIZON_OFFSET = 8;
  static final int COUNT_OFFSET = 24;

  private final byte[] rows;
  private final int[] starts;
  private final short[] groupIndexes;

  /** Takes ownership of {@code rows}, and throws unless they have {@code entryCount} entries. */
  GroupTable(byte[] rows, int entryCount) {
    int groupCount = rows.length / ROW_LENGTH;
    this.rows = rows;
    starts = new int[groupCount + 1];
    for (int group = 0; group < groupCount; group++) {
      starts[group + 1] = starts[group] + (rows[group * ROW_LENGTH + COUNT_OFFSET] & 0xff) + 1;
    }
    if (rows.length % ROW_LENGTH != 0 || starts[groupCount] != entryCount) {
      throw new InvalidDataException(
          "groups of %d bytes do not have entryCount=%d".formatted(rows.length, entryCount));
    }
    groupIndexes = new short[entryCount];
    for (int group = 0; group < groupCount; group++) {
      for (int index = starts[group]; index < starts[group + 1]; index++) {
        groupIndexes[index] = (short) group;
      }
    }
  }

  /** Do not modify the result. */
  byte[] getRows() {
    return rows;
  }

  int getGroupCount() {
    return starts.length - 1;
  }

  int getGroupIndex(int entryIndex) {
    return groupIndexes[entryIndex];
  }

  int getStart(int group) {
    return starts[group];
  }

  int getSize(int group) {
    return starts[group + 1] - starts[group];
  }

  int getEpoch(int group) {
    return BigEndian.getInt(rows, group * ROW_LENGTH);
  }

  int getGatewayId(int group) {
    return BigEndian.getInt(rows, group * ROW_LENGTH + GATEWAY_OFFSET);
  }

  Horizon getHorizon(int group) {
    int offset = group * ROW_LENGTH + HORIZON_OFFSET;
    return new Horizon(
        BigEndian.getLong(rows, offset), BigEndian.getLong(rows, offset + Long.BYTES));
  }

  void copyHeader(int group, byte[] target, int offset) {
    System.arraycopy(rows, group * ROW_LENGTH, target, offset, Group.HEADER_LENGTH);
  }

  void copySignature(int group, byte[] target, int offset) {
    System.arraycopy(
        rows, group * ROW_LENGTH + Group.HEADER_LENGTH, target, offset, Signature.LENGTH);
  }
}
