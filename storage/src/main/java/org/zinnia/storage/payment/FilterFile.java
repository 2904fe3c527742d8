package org.zinnia.storage.payment;

import java.io.IOException;
import java.io.OutputStream;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.zinnia.consensus.index.PaymentRunStore;
import org.zinnia.protocol.codec.ByteReader;
import org.zinnia.protocol.codec.ByteWriter;
import org.zinnia.protocol.hash.Digest;
import org.zinnia.storage.disk.Checksums;
import org.zinnia.storage.disk.Disk;

/** The saved {@link RunSummary} of a large run, which spares a start the read of that run. */
record FilterFile(Disk disk, Path path, RunFooter footer) {
  private static final int FORMAT_VERSION = 4;
  private static final int FRAME_BYTES = 128 << 10;

  private record Header(
      KeyHasher hasher, long filterBytes, long fenceBytes, List<Digest> digests) {}

  @FunctionalInterface
  private interface ByteSource {
    void copyBytes(long offset, byte[] target, int length);
  }

  void saveSummary(RunSummary summary) throws IOException {
    ByteWriter writer =
        new ByteWriter()
            .writeByte(FORMAT_VERSION)
            .writeBytes(footer.encode())
            .write(summary.hasher())
            .writeLong(summary.filter().getByteCount())
            .writeLong(summary.fences().byteSize());
    summary.chunkDigests().forEach(writer::write);
    byte[] header = writer.writeInt(0).toBytes();
    Checksums.writeTrailer(0, header, 0, header.length);
    disk.replaceFile(
        path,
        output -> {
          output.write(header);
          KeyFilter filter = summary.filter();
          MemorySegment fences = summary.fences();
          long offset =
              writeFrames(
                  output,
                  summary.hasher(),
                  header.length,
                  filter.getByteCount(),
                  filter::copyBytes);
          writeFrames(
              output,
              summary.hasher(),
              offset,
              fences.byteSize(),
              (start, frame, length) ->
                  MemorySegment.copy(fences, ValueLayout.JAVA_BYTE, start, frame, 0, length));
        });
  }

  KeyHasher readHasher() throws IOException {
    try (FileInput input = FileInput.open(disk, path)) {
      return readHeader(input).hasher;
    }
  }

  /** The caller closes {@code arena} after a failure. */
  RunSummary loadSummary(Arena arena) throws IOException {
    try (FileInput input = FileInput.open(disk, path)) {
      Header header = readHeader(input);
      KeyFilter filter = new KeyFilter(arena, header.filterBytes);
      MemorySegment fences = NativeMemory.allocateBytes(arena, header.fenceBytes);
      long offset =
          readFrames(
              input, header.hasher, getHeaderLength(), header.filterBytes, filter.getBlocks());
      readFrames(input, header.hasher, offset, header.fenceBytes, fences);
      return new RunSummary(arena, header.hasher, filter, fences, header.digests);
    }
  }

  void verifyFrames() throws IOException {
    try (FileInput input = FileInput.open(disk, path)) {
      Header header = readHeader(input);
      long offset = readFrames(input, header.hasher, getHeaderLength(), header.filterBytes, null);
      readFrames(input, header.hasher, offset, header.fenceBytes, null);
    }
  }

  private int getChunkCount() {
    return PaymentRunStore.countChunks(footer.getFileLength());
  }

  private int getHeaderLength() {
    return 1
        + RunFooter.LENGTH
        + KeyHasher.LENGTH
        + 2 * Long.BYTES
        + getChunkCount() * Digest.LENGTH
        + Checksums.LENGTH;
  }

  private Header readHeader(FileInput input) throws IOException {
    byte[] bytes = input.readBytes(0, getHeaderLength());
    ByteReader reader = new ByteReader(ByteBuffer.wrap(bytes));
    input.requireIntact(
        Checksums.hasValidTrailer(0, bytes, 0, bytes.length)
            && reader.readByte() == FORMAT_VERSION
            && Arrays.equals(reader.readBytes(RunFooter.LENGTH), footer.encode()),
        0);
    return new Header(
        KeyHasher.read(reader),
        reader.readLong(),
        reader.readLong(),
        reader.readElements(getChunkCount(), Digest::read));
  }

  /** Returns the file offset after the frames. */
  private long writeFrames(
      OutputStream output, KeyHasher hasher, long fileOffset, long byteCount, ByteSource source)
      throws IOException {
    byte[] frame = new byte[FRAME_BYTES + Checksums.LENGTH];
    for (long start = 0; start < byteCount; start += FRAME_BYTES) {
      int length = (int) Math.min(FRAME_BYTES, byteCount - start);
      source.copyBytes(start, frame, length);
      Checksums.writeTrailer(
          getChecksumSeed(hasher, fileOffset), frame, 0, length + Checksums.LENGTH);
      output.write(frame, 0, length + Checksums.LENGTH);
      fileOffset += length + Checksums.LENGTH;
    }
    return fileOffset;
  }

  /** Returns the file offset after the frames. */
  private long readFrames(
      FileInput input,
      KeyHasher hasher,
      long fileOffset,
      long byteCount,
      @Nullable MemorySegment target)
      throws IOException {
    byte[] frame = new byte[FRAME_BYTES + Checksums.LENGTH];
    for (long start = 0; start < byteCount; start += FRAME_BYTES) {
      int length = (int) Math.min(FRAME_BYTES, byteCount - start);
      input.readBytes(fileOffset, frame, length + Checksums.LENGTH);
      input.requireIntact(
          Checksums.hasValidTrailer(
              getChecksumSeed(hasher, fileOffset), frame, 0, length + Checksums.LENGTH),
          fileOffset);
      if (target != null) {
        MemorySegment.copy(frame, 0, target, ValueLayout.JAVA_BYTE, start, length);
      }
      fileOffset += length + Checksums.LENGTH;
    }
    return fileOffset;
  }

  /** Makes an intact frame of another run or another secret invalid. */
  private long getChecksumSeed(KeyHasher hasher, long fileOffset) {
    return fileOffset
        + footer.pageBytes()
        + footer.range().lastId().hash().word0()
        + hasher.checksumSeed();
  }
}
