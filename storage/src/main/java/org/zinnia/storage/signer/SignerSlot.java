package org.zinnia.storage.signer;

import java.io.IOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;
import org.zinnia.storage.disk.Checksums;
import org.zinnia.storage.disk.Disk;

/**
 * One of the two slots of the signer file. Each 512-byte sector has its own checksum and names the
 * write that it belongs to. A disk writes a sector atomically, so a torn write leaves intact
 * sectors of different writes, which corruption does not.
 *
 * @param generation the generation of the first intact sector, or the maximum if there is none
 * @param state the content if one write is complete and intact
 * @param isTorn whether intact sectors prove that the last write to this slot did not complete
 */
record SignerSlot(long generation, byte @Nullable [] state, boolean isTorn) {
  static final int SLOT_BYTES = 2 << 20;
  static final int SECTOR_BYTES = 512;

  private static final int FORMAT_VERSION = 1;
  private static final int HEADER_BYTES = 17;
  private static final int DATA_BYTES = SECTOR_BYTES - HEADER_BYTES - Checksums.LENGTH;
  static final int MAXIMUM_STATE_BYTES = SLOT_BYTES / SECTOR_BYTES * DATA_BYTES;

  /** Identifies a write. After a torn write its generation is used again for other content. */
  private record WriteHeader(int version, long generation, int stateLength, int stateChecksum) {}

  static int getSlotOffset(long generation) {
    return (int) (generation % 2) * SLOT_BYTES;
  }

  /** Returns the whole pages that hold {@code state} in the slot of {@code generation}. */
  static byte[] encodeState(long generation, byte[] state) {
    if (state.length > MAXIMUM_STATE_BYTES) {
      throw new IllegalArgumentException(
          "signer state of " + state.length + " bytes exceeds " + MAXIMUM_STATE_BYTES);
    }
    int stateChecksum = Checksums.computeChecksum(generation, state, 0, state.length);
    ByteBuffer sectors = ByteBuffer.allocate(countSectors(state.length) * SECTOR_BYTES);
    for (int index = 0; index < countSectors(state.length); index++) {
      int stateOffset = Math.min(index * DATA_BYTES, state.length);
      int offset = index * SECTOR_BYTES;
      sectors
          .position(offset)
          .put((byte) FORMAT_VERSION)
          .putLong(generation)
          .putInt(state.length)
          .putInt(stateChecksum)
          .put(state, stateOffset, Math.min(DATA_BYTES, state.length - stateOffset));
      Checksums.writeTrailer(
          getSlotOffset(generation) + offset, sectors.array(), offset, SECTOR_BYTES);
    }
    return sectors.array();
  }

  static SignerSlot decodeSlot(byte[] file, int slotOffset) throws IOException {
    WriteHeader first = null;
    boolean hasCorruptSector = false;
    // Every write covers the first page, so one of its sectors names the last completed write.
    for (int index = 0; index < countSectors(first == null ? 0 : first.stateLength()); index++) {
      WriteHeader header = readHeader(file, slotOffset + index * SECTOR_BYTES);
      if (header == null) {
        hasCorruptSector = true;
      } else if (first == null) {
        first = header;
      } else if (!header.equals(first)) {
        return new SignerSlot(first.generation(), null, true);
      }
    }
    if (first == null || hasCorruptSector) {
      return new SignerSlot(first == null ? Long.MAX_VALUE : first.generation(), null, false);
    }
    byte[] state = new byte[first.stateLength()];
    for (int offset = 0; offset < state.length; offset += DATA_BYTES) {
      int fileOffset = slotOffset + offset / DATA_BYTES * SECTOR_BYTES + HEADER_BYTES;
      System.arraycopy(
          file, fileOffset, state, offset, Math.min(DATA_BYTES, state.length - offset));
    }
    boolean isIntact =
        Checksums.computeChecksum(first.generation(), state, 0, state.length)
            == first.stateChecksum();
    return new SignerSlot(first.generation(), isIntact ? state : null, false);
  }

  /**
   * Returns whether this slot is complete and {@code other} cannot hold a later completed write.
   */
  boolean isCurrent(SignerSlot other) {
    return state != null && (other.isTorn || other.generation < generation);
  }

  private static int countSectors(int stateLength) {
    return Disk.alignLength(Math.max(1, Math.ceilDiv(stateLength, DATA_BYTES)) * SECTOR_BYTES)
        / SECTOR_BYTES;
  }

  private static @Nullable WriteHeader readHeader(byte[] file, int offset) throws IOException {
    if (offset + SECTOR_BYTES > file.length
        || !Checksums.hasValidTrailer(offset, file, offset, SECTOR_BYTES)) {
      return null;
    }
    ByteBuffer sector = ByteBuffer.wrap(file, offset, HEADER_BYTES);
    WriteHeader header =
        new WriteHeader(sector.get(), sector.getLong(), sector.getInt(), sector.getInt());
    if (header.version() != FORMAT_VERSION) {
      throw new IOException(
          "signer state has format version " + header.version() + ", expected " + FORMAT_VERSION);
    }
    return header.stateLength() >= 0 && header.stateLength() <= MAXIMUM_STATE_BYTES ? header : null;
  }
}
