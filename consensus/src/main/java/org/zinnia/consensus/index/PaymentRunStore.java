package org.zinnia.consensus.index;

import java.io.UncheckedIOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.codec.ByteReader;
import org.zinnia.protocol.codec.ByteWriter;
import org.zinnia.protocol.codec.Encodable;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.hash.Digest;

/**
 * The runs of a payment index, as replicas exchange them. A run is a file whose bytes depend only
 * on a range of blocks. Any thread may call it. An I/O failure throws {@link UncheckedIOException}.
 */
public interface PaymentRunStore {
  int CHUNK_BYTES = 256 << 10;
  int MAXIMUM_CHUNK_COUNT = 1 << 14;

  /** Committed heights that the index needs and lacks. Both bounds are inclusive. */
  record Gap(long firstHeight, long lastHeight) {
    public boolean overlapsRun(Descriptor run) {
      return run.firstHeight <= lastHeight && run.lastId.height() >= firstHeight;
    }
  }

  /** {@code digest} is {@link #computeDigest} of the file, which includes {@code lastId}. */
  record Descriptor(long firstHeight, BlockId lastId, long byteCount, Digest digest)
      implements Encodable {
    public static Descriptor read(ByteReader reader) {
      Descriptor run =
          new Descriptor(
              reader.readCounter("firstHeight"),
              BlockId.read(reader),
              reader.readCounter("byteCount"),
              Digest.read(reader));
      InvalidDataException.require(
          run.firstHeight <= run.lastId.height()
              && run.byteCount > 0
              && run.byteCount <= (long) MAXIMUM_CHUNK_COUNT * CHUNK_BYTES,
          "a run has firstHeight=%d, lastHeight=%d and byteCount=%d",
          run.firstHeight,
          run.lastId.height(),
          run.byteCount);
      return run;
    }

    @Override
    public void write(ByteWriter writer) {
      writer.writeLong(firstHeight).write(lastId).writeLong(byteCount).write(digest);
    }
  }

  /** Receives the chunks of one run in any order. It is for one thread at a time. */
  interface Download {
    void writeChunk(int chunkIndex, byte[] chunk);

    /** Adds the run as an unconfirmed one, once every chunk is written. It reads the whole run. */
    void finishRun();

    /** Frees whatever {@link #finishRun} has not taken over. */
    void discardChunks();
  }

  static int countChunks(long byteCount) {
    return (int) Math.ceilDiv(byteCount, CHUNK_BYTES);
  }

  static Digest hashChunk(byte[] chunk) {
    return Digest.compute(chunk);
  }

  static Digest computeDigest(List<Digest> chunkDigests) {
    return Digest.compute(new ByteWriter().writeList(chunkDigests));
  }

  /** Returns the runs whose blocks are all committed, the newest first. It reads no file. */
  List<Descriptor> listRuns();

  /** Returns null if no run has {@code digest}. It reads no file. */
  @Nullable List<Digest> findChunkDigests(Digest digest);

  /** Returns null if no run has {@code digest} and an intact chunk with that index. */
  byte @Nullable [] readChunk(Digest digest, int chunkIndex);

  /** Returns the gaps above the forgotten height, the newest first. It reads no file. */
  List<Gap> listGaps();

  /**
   * Returns the stored runs that are not known to be of the committed chain. After a reset to a
   * checkpoint, that is every run. It reads no file.
   */
  List<Descriptor> listUnconfirmedRuns();

  /**
   * Starts to use the unconfirmed runs that end with {@code lastId}, which the caller has shown to
   * be in the history of the committed tip. For the thread that writes the chain store.
   */
  void confirmRuns(BlockId lastId);

  Download startDownload(Descriptor run);
}
