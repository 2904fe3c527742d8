package org.zinnia.ledger.state.legacy;

import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.zinnia.protocol.codec.ByteReader;
import org.zinnia.protocol.codec.ByteWriter;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.hash.Digest;
import org.zinnia.protocol.hash.Merkle;
import org.zinnia.protocol.receipt.AccountProof;

/** Consecutive applied reservations of one bank, as one state chunk. Immutable, for any thread. */
public final class ReservationPage {
  public static final int SIZE = 1024;

  /** The reference, the gateway id, the key hash and the attempt. */
  static final int ROW_LENGTH = 16 + 4 + 16 + 8;

  private static final int CHUNK_TYPE = 5;

  private final int bank;
  private final byte[] rows;
  private final int rowCount;
  private volatile @Nullable Digest chunkHash;

  /** The caller must not modify the first {@code rowCount} rows afterwards. */
  ReservationPage(int bank, byte[] rows, int rowCount) {
    this.bank = bank;
    this.rows = rows;
    this.rowCount = rowCount;
  }

  public static boolean isReservationChunk(byte[] chunk) {
    return chunk.length > 1 && chunk[1] == CHUNK_TYPE;
  }

  /** The chunk must satisfy {@link #isReservationChunk}. */
  public static ReservationPage read(ByteReader reader) {
    reader.readVersion("state chunk", AccountProof.Page.FORMAT_VERSION);
    reader.readByte();
    int bank = reader.readByte();
    int rowCount = reader.readInt("rowCount", SIZE);
    InvalidDataException.require(rowCount > 0, "a reservation chunk of bank %d is empty", bank);
    byte[] rows = reader.readBytes(rowCount * ROW_LENGTH);
    return new ReservationPage(
        bank, rowCount == SIZE ? rows : Arrays.copyOf(rows, SIZE * ROW_LENGTH), rowCount);
  }

  public int getBank() {
    return bank;
  }

  public int getRowCount() {
    return rowCount;
  }

  public byte[] encodeChunk() {
    return new ByteWriter()
        .writeByte(AccountProof.Page.FORMAT_VERSION)
        .writeByte(CHUNK_TYPE)
        .writeByte(bank)
        .writeInt(rowCount)
        .writeBytes(rows, 0, rowCount * ROW_LENGTH)
        .toBytes();
  }

  /** A race only repeats the hashing. */
  public Digest getChunkHash() {
    Digest result = chunkHash;
    if (result == null) {
      result = Merkle.hashLeaf(encodeChunk());
      chunkHash = result;
    }
    return result;
  }

  /** Returns a view of the shared array, which has the capacity of a full page. */
  ByteBuffer wrapRows() {
    return ByteBuffer.wrap(rows);
  }
}
