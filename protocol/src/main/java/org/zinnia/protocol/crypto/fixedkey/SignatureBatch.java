package org.zinnia.protocol.crypto.fixedkey;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.zinnia.protocol.crypto.curve.Field;
import org.zinnia.protocol.crypto.curve.Scalars;
import org.zinnia.protocol.crypto.curve.Words;

/**
 * Verifies signatures, of which those with tables in one store share a field inversion. Each
 * signature (R, S) gets its own result: S must be below L, and the encoding of [S]B - [k]A must
 * equal R, where k is SHA-512(R, A, message). Reusable and not thread-safe.
 */
public final class SignatureBatch {
  public static final int CAPACITY = 256;

  private static final int POINT_LENGTH = 32;
  private static final int SIGNATURE_LENGTH = 64;

  private static final class Member {
    final byte[] key = new byte[POINT_LENGTH];
    int index;
    int tableAddress;
  }

  private final Kernel kernel;
  private final Member[] members = new Member[CAPACITY];

  /** For each member, its store until it is verified. */
  private final @Nullable TableStore[] stores = new TableStore[CAPACITY];

  /** For each point in the kernel, the index of its member. */
  private final int[] slots = new int[CAPACITY];

  private final long[] encodings = new long[CAPACITY * Field.WORD_COUNT];
  private final long[] scalar = new long[Scalars.WORD_COUNT];
  private final SignatureGroup group;
  private int memberCount;

  public SignatureBatch(Kernel kernel) {
    this.kernel = kernel;
    group = new SignatureGroup(kernel.getGroupSize());
    Arrays.setAll(members, i -> new Member());
  }

  public void clear() {
    memberCount = 0;
  }

  /**
   * Adds one of at most {@link #CAPACITY} signatures.
   *
   * @param index its position in the arrays that are passed to {@link #verifySignatures}
   * @param tableAddress the result of {@link TableStore#addKey} of {@code tables} for {@code key}
   */
  public void addSignature(int index, byte[] key, TableStore tables, int tableAddress) {
    Member member = members[memberCount];
    member.index = index;
    member.tableAddress = tableAddress;
    System.arraycopy(key, 0, member.key, 0, POINT_LENGTH);
    stores[memberCount++] = tables;
  }

  /** Writes the results of the added signatures. */
  public void verifySignatures(
      byte[] messages, int messageLength, byte[] signatures, boolean[] results) {
    for (int first = 0; first < memberCount; first++) {
      TableStore tables = stores[first];
      if (tables != null) {
        int count = selectMembers(tables, first);
        computePoints(tables, count, messages, messageLength, signatures, results);
        compareEncodings(count, signatures, results);
      }
    }
  }

  /** Gives a slot to each member with a table in {@code tables}, and returns their number. */
  private int selectMembers(TableStore tables, int firstMember) {
    int count = 0;
    for (int member = firstMember; member < memberCount; member++) {
      if (tables.equals(stores[member])) {
        stores[member] = null;
        slots[count++] = member;
      }
    }
    return count;
  }

  private void computePoints(
      TableStore tables,
      int count,
      byte[] messages,
      int messageLength,
      byte[] signatures,
      boolean[] results) {
    int groupSize = kernel.getGroupSize();
    group.hashInputLength = 2 * POINT_LENGTH + messageLength;
    if (group.hashInputs.length < groupSize * group.hashInputLength) {
      group.hashInputs = new byte[groupSize * group.hashInputLength];
    }
    for (int first = 0; first < count; first += groupSize) {
      group.firstSlot = first;
      group.count = Math.min(groupSize, count - first);
      for (int lane = 0; lane < group.count; lane++) {
        Member member = members[slots[first + lane]];
        results[member.index] = loadMember(member, lane, messages, messageLength, signatures);
      }
      kernel.computePoints(tables, group);
    }
  }

  /** Returns whether S is below L. Any S recodes to valid references, so it needs no other path. */
  private boolean loadMember(
      Member member, int lane, byte[] messages, int messageLength, byte[] signatures) {
    byte[] inputs = group.hashInputs;
    int target = lane * group.hashInputLength;
    int source = member.index * SIGNATURE_LENGTH;
    System.arraycopy(signatures, source, inputs, target, POINT_LENGTH);
    System.arraycopy(member.key, 0, inputs, target + POINT_LENGTH, POINT_LENGTH);
    System.arraycopy(
        messages, member.index * messageLength, inputs, target + 2 * POINT_LENGTH, messageLength);
    Words.readWords(scalar, 0, signatures, source + POINT_LENGTH, Scalars.WORD_COUNT);
    System.arraycopy(scalar, 0, group.scalars, lane * Scalars.WORD_COUNT, Scalars.WORD_COUNT);
    group.tableAddresses[lane] = member.tableAddress;
    return Scalars.isBelowOrder(scalar);
  }

  private void compareEncodings(int count, byte[] signatures, boolean[] results) {
    // A zero would make every inverse zero, and with it accept forgeries whose R is all zeros.
    boolean isEncoded = kernel.encodePoints(count, encodings);
    for (int slot = 0; slot < count; slot++) {
      int index = members[slots[slot]].index;
      long difference = 0;
      for (int word = 0; word < Field.WORD_COUNT; word++) {
        difference |=
            encodings[slot * Field.WORD_COUNT + word]
                ^ Words.readWord(signatures, index * SIGNATURE_LENGTH + word * Long.BYTES);
      }
      results[index] &= isEncoded && difference == 0;
    }
    if (!isEncoded) {
      throw new IllegalStateException("computed point has Z=0; the key tables are corrupt");
    }
  }
}
