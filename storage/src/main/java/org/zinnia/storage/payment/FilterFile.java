package org.zinnia.storage.payment;

import java.io.IOException;
import java.io.OutputStream;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.zinnia.consensus.index.PaymentRunStore;
import org.zinnia.protocol.codec.ByteReader;
import org.zinnia.protocol.codec.ByteWriter;
import org.zinnia.protocol.hash.Digest;
import org.zinnia.storage.disk.Checksums;
import org.zinnia.storage.disk.Disk;

/** The saved {@link RunSummary} of a large run, which spares a start the read of that run. */
record FilterFile(Disk disk, Path path, RunFooter footer) {
  private static final int FORMAT_VERSION = 4;

  /** The other bits of the first byte are the reduction. */
  private static final int VERSION_BITS = 3;

  private static final int FRAME_BUFFER_BYTES = RunSummary.FRAME_BYTES + Checksums.LENGTH;

  private record Header(KeyHasher hasher, SummarySize size, List<Digest> digests) {}

  static FilterFile forRun(Disk disk, Path runPath, RunFooter footer) {
    return new FilterFile(disk, RunFiles.getFilterPath(runPath), footer);
  }

  void saveSummary(RunSummary summary) throws IOException {
    SummarySize size = summary.size();
    ByteWriter writer =
        new ByteWriter()
            .writeByte(size.reduction() << VERSION_BITS | FORMAT_VERSION)
            .writeBytes(footer.encode())
            .write(summary.hasher())
            .writeLong(size.fullFilterBytes())
            .writeLong(size.pageCount() * SummarySize.FENCE_BYTES);
    summary.chunkDigests().forEach(writer::write);
    byte[] header = writer.writeInt(0).toBytes();
    Checksums.writeTrailer(0, header, 0, header.length);
    disk.replaceFile(
        path,
        output -> {
          output.write(header);
          byte[] frame = new byte[FRAME_BUFFER_BYTES];
          RunSummary.visitFrames(
              size.getFilterBytes(),
              frame,
              createFrameWriter(
                  output, summary.hasher(), header.length, summary.filter()::copyBytes));
          RunSummary.visitFrames(
              size.getFenceBytes(),
              frame,
              createFrameWriter(
                  output, summary.hasher(), getFenceOffset(size), summary::copyFenceBytes));
        });
  }

  KeyHasher readHasher() throws IOException {
    try (FileInput input = FileInput.open(disk, path)) {
      return readHeader(input).hasher;
    }
  }

  int readReduction() throws IOException {
    try (FileInput input = FileInput.open(disk, path)) {
      return readHeader(input).size.reduction();
    }
  }

  /** Reduces the summary while it is read. The caller closes {@code arena} after a failure. */
  RunSummary loadSummary(Arena arena, MemoryBudget budget, int minimumReduction)
      throws IOException {
    try (FileInput input = FileInput.open(disk, path)) {
      Header header = readHeader(input);
      SummarySize preferred =
          header.size.withReduction(Math.max(minimumReduction, header.size.reduction()));
      RunSummary summary =
          RunSummary.allocateSummary(
              arena,
              budget.reservePlannedSummary(arena, preferred).getSize(),
              header.hasher,
              header.digests);
      summary.importFrames(
          header.size,
          new byte[FRAME_BUFFER_BYTES],
          createFrameReader(input, header.hasher, getHeaderLength()),
          createFrameReader(input, header.hasher, getFenceOffset(header.size)));
      return summary;
    }
  }

  void verifyFrames() throws IOException {
    try (FileInput input = FileInput.open(disk, path)) {
      Header header = readHeader(input);
      byte[] frame = new byte[FRAME_BUFFER_BYTES];
      RunSummary.visitFrames(
          header.size.getFilterBytes(),
          frame,
          createFrameReader(input, header.hasher, getHeaderLength()));
      RunSummary.visitFrames(
          header.size.getFenceBytes(),
          frame,
          createFrameReader(input, header.hasher, getFenceOffset(header.size)));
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
    ByteReader reader = new ByteReader(ByteBuffer.wrap(bytes).position(1));
    int firstByte = Byte.toUnsignedInt(bytes[0]);
    input.requireIntact(
        Checksums.hasValidTrailer(0, bytes, 0, bytes.length)
            && firstByte % (1 << VERSION_BITS) == FORMAT_VERSION
            && Arrays.equals(reader.readBytes(RunFooter.LENGTH), footer.encode()),
        0);
    return new Header(
        KeyHasher.read(reader),
        new SummarySize(
            reader.readLong(),
            reader.readLong() / SummarySize.FENCE_BYTES,
            firstByte >>> VERSION_BITS),
        reader.readElements(getChunkCount(), Digest::read));
  }

  private long getFenceOffset(SummarySize size) {
    return getHeaderLength() + addChecksumBytes(size.getFilterBytes());
  }

  /** Returns the length in the file of the frames that have {@code byteCount} of content. */
  private static long addChecksumBytes(long byteCount) {
    return byteCount + Math.ceilDiv(byteCount, RunSummary.FRAME_BYTES) * Checksums.LENGTH;
  }

  private RunSummary.FrameCopier createFrameWriter(
      OutputStream output, KeyHasher hasher, long firstOffset, RunSummary.FrameCopier source) {
    return (offset, frame, length) -> {
      source.copyFrame(offset, frame, length);
      long seed = getChecksumSeed(hasher, firstOffset + addChecksumBytes(offset));
      Checksums.writeTrailer(seed, frame, 0, length + Checksums.LENGTH);
      output.write(frame, 0, length + Checksums.LENGTH);
    };
  }

  private RunSummary.FrameCopier createFrameReader(
      FileInput input, KeyHasher hasher, long firstOffset) {
    return (offset, frame, length) -> {
      long fileOffset = firstOffset + addChecksumBytes(offset);
      input.readBytes(fileOffset, frame, length + Checksums.LENGTH);
      input.requireIntact(
          Checksums.hasValidTrailer(
              getChecksumSeed(hasher, fileOffset), frame, 0, length + Checksums.LENGTH),
          fileOffset);
    };
  }

  /** Makes an intact frame of another run or another secret invalid. */
  private long getChecksumSeed(KeyHasher hasher, long fileOffset) {
    return fileOffset
        + footer.pageBytes()
        + footer.range().lastId().hash().word0()
        + hasher.checksumSeed();
  }
}
