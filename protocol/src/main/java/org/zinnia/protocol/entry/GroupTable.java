package org.zinnia.protocol.entry;

import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.crypto.Signature;

/** The groups of a signed batch without their items: a header and a signature for each. */
final class GroupTable {
  static final int GATEWAY_OFFSET = 4;
  static final int HORIZON_OFFSET = 8;
  static final int COUNT_OFFSET = 24;

  private final byte[] headers;
  private final byte[] signatures;
  private final int signatureOffset;
  private final int[] starts;
  private final short[] groupIndexes;

  /**
   * Takes ownership of the arrays, and throws unless the groups have {@code entryCount} entries.
   *
   * @param signatures ends with the groups' signatures, so it can be the batch's packed form
   */
  GroupTable(byte[] headers, byte[] signatures, int entryCount) {
    int groupCount = headers.length / Group.HEADER_LENGTH;
    this.headers = headers;
    this.signatures = signatures;
    signatureOffset = signatures.length - groupCount * Signature.LENGTH;
    starts = new int[groupCount + 1];
    for (int group = 0; group < groupCount; group++) {
      starts[group + 1] =
          starts[group] + (headers[group * Group.HEADER_LENGTH + COUNT_OFFSET] & 0xff) + 1;
    }
    if (starts[groupCount] != entryCount) {
      throw new InvalidDataException(
          "%d groups do not have entryCount=%d".formatted(groupCount, entryCount));
    }
    groupIndexes = new short[entryCount];
    for (int group = 0; group < groupCount; group++) {
      for (int index = starts[group]; index < starts[group + 1]; index++) {
        groupIndexes[index] = (short) group;
      }
    }
  }

  /** Do not modify the result. */
  byte[] getHeaders() {
    return headers;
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
    return BigEndian.getInt(headers, group * Group.HEADER_LENGTH);
  }

  int getGatewayId(int group) {
    return BigEndian.getInt(headers, group * Group.HEADER_LENGTH + GATEWAY_OFFSET);
  }

  Horizon getHorizon(int group) {
    int offset = group * Group.HEADER_LENGTH + HORIZON_OFFSET;
    return new Horizon(
        BigEndian.getLong(headers, offset), BigEndian.getLong(headers, offset + Long.BYTES));
  }

  void copyHeader(int group, byte[] target, int offset) {
    System.arraycopy(headers, group * Group.HEADER_LENGTH, target, offset, Group.HEADER_LENGTH);
  }

  void copySignature(int group, byte[] target, int offset) {
    System.arraycopy(
        signatures, signatureOffset + group * Signature.LENGTH, target, offset, Signature.LENGTH);
  }

  void copySignatures(byte[] target, int offset) {
    System.arraycopy(
        signatures, signatureOffset, target, offset, signatures.length - signatureOffset);
  }
}
