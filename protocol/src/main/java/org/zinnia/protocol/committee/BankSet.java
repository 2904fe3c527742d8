package org.zinnia.protocol.committee;

import java.util.Arrays;
import java.util.Objects;
import java.util.function.IntPredicate;
import org.zinnia.protocol.codec.ByteReader;
import org.zinnia.protocol.codec.ByteWriter;
import org.zinnia.protocol.codec.Encodable;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.entry.Ids;

/** An immutable set of bank ids from 0 to 127. Iteration is in ascending order. */
public record BankSet(long low, long high) implements Encodable {
  public static final BankSet EMPTY = new BankSet(0, 0);

  public static BankSet of(int... banks) {
    BankSet result = EMPTY;
    for (int bank : banks) {
      result = result.add(bank);
    }
    return result;
  }

  public static BankSet read(ByteReader reader) {
    long high = reader.readLong();
    return new BankSet(reader.readLong(), high);
  }

  /** Reads one bank id. */
  public static int readBank(ByteReader reader) {
    int bank = reader.readByte();
    InvalidDataException.require(bank < Ids.MAXIMUM_BANK_COUNT, "bank=%d is too large", bank);
    return bank;
  }

  @Override
  public void write(ByteWriter writer) {
    writer.writeLong(high).writeLong(low);
  }

  public BankSet add(int bank) {
    Objects.checkIndex(bank, Ids.MAXIMUM_BANK_COUNT);
    return bank < 64 ? new BankSet(low | 1L << bank, high) : new BankSet(low, high | 1L << bank);
  }

  public BankSet union(BankSet other) {
    return new BankSet(low | other.low, high | other.high);
  }

  public BankSet intersect(BankSet other) {
    return new BankSet(low & other.low, high & other.high);
  }

  public BankSet subtract(BankSet other) {
    return new BankSet(low & ~other.low, high & ~other.high);
  }

  public boolean contains(int bank) {
    return bank >= 0
        && bank < Ids.MAXIMUM_BANK_COUNT
        && ((bank < 64 ? low : high) >>> bank & 1) == 1;
  }

  public boolean containsAll(BankSet other) {
    return other.subtract(this).isEmpty();
  }

  public int size() {
    return Long.bitCount(low) + Long.bitCount(high);
  }

  public boolean isEmpty() {
    return (low | high) == 0;
  }

  /** Returns how many members are smaller than {@code bank}. */
  public int countBelow(int bank) {
    long mask = (1L << bank) - 1;
    return bank < 64 ? Long.bitCount(low & mask) : Long.bitCount(low) + Long.bitCount(high & mask);
  }

  public int[] toArray() {
    int[] banks = new int[size()];
    int count = 0;
    for (long bits = low; bits != 0; bits &= bits - 1) {
      banks[count++] = Long.numberOfTrailingZeros(bits);
    }
    for (long bits = high; bits != 0; bits &= bits - 1) {
      banks[count++] = 64 + Long.numberOfTrailingZeros(bits);
    }
    return banks;
  }

  public BankSet filter(IntPredicate predicate) {
    BankSet result = EMPTY;
    for (int bank : toArray()) {
      result = predicate.test(bank) ? result.add(bank) : result;
    }
    return result;
  }

  @Override
  public String toString() {
    return Arrays.toString(toArray());
  }
}
