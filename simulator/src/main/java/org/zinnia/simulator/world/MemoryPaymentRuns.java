package org.zinnia.simulator.world;

import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.zinnia.consensus.index.PaymentRunStore;
import org.zinnia.protocol.block.Block;
import org.zinnia.protocol.block.CompactBlock;
import org.zinnia.protocol.block.FullBlock;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.codec.ByteReader;
import org.zinnia.protocol.codec.ByteWriter;
import org.zinnia.protocol.hash.Digest;

/** The runs of a {@link MemoryDisk}'s payment index. Each is the content of a few blocks. */
final class MemoryPaymentRuns implements PaymentRunStore {
  private static final int BLOCKS_PER_RUN = 8;

  /** Every fourth run is padded to several chunks. */
  private static final int PADDING_INTERVAL = 4;

  private record EncodedRun(Descriptor descriptor, byte[] content, List<Digest> chunkDigests) {}

  private final Supplier<ChainContent> content;
  private final Consumer<Consumer<ChainContent>> writer;
  private final Map<BlockId, Descriptor> descriptorsByLastId = new HashMap<>();
  private final Map<Descriptor, List<FullBlock>> unconfirmedRuns = new LinkedHashMap<>();

  MemoryPaymentRuns(Supplier<ChainContent> content, Consumer<Consumer<ChainContent>> writer) {
    this.content = content;
    this.writer = writer;
  }

  @Override
  public List<Descriptor> listRuns() {
    List<Descriptor> runs = new ArrayList<>();
    content
        .get()
        .indexedBlocks
        .descendingMap()
        .forEach(
            (height, block) -> {
              if (height % BLOCKS_PER_RUN == 0 && getBlocks(height).size() == BLOCKS_PER_RUN) {
                runs.add(
                    descriptorsByLastId.computeIfAbsent(
                        block.getHeader().computeId(), id -> encodeRun(id).descriptor));
              }
            });
    return runs;
  }

  @Override
  public @Nullable List<Digest> findChunkDigests(Digest digest) {
    EncodedRun run = findRun(digest);
    return run == null ? null : run.chunkDigests;
  }

  @Override
  public byte @Nullable [] readChunk(Digest digest, int chunkIndex) {
    EncodedRun run = findRun(digest);
    return run == null || chunkIndex >= run.chunkDigests.size()
        ? null
        : copyChunk(run.content, chunkIndex);
  }

  @Override
  public List<Gap> listGaps() {
    ChainContent chain = content.get();
    List<Gap> gaps = new ArrayList<>();
    long firstHeight = Math.max(1, chain.forgottenHeight + 1);
    long lowestHeight = chain.payments.getStatus().lowestHeight();
    if (firstHeight < lowestHeight) {
      for (long height : chain.indexedBlocks.subMap(firstHeight, lowestHeight + 1).keySet()) {
        if (height > firstHeight) {
          gaps.addFirst(new Gap(firstHeight, height - 1));
        }
        firstHeight = height + 1;
      }
    }
    return gaps;
  }

  @Override
  public List<Descriptor> listUnconfirmedRuns() {
    return List.copyOf(unconfirmedRuns.keySet());
  }

  @Override
  public void confirmRuns(BlockId lastId) {
    for (Descriptor run : listUnconfirmedRuns()) {
      if (run.lastId().equals(lastId)) {
        List<FullBlock> blocks = Objects.requireNonNull(unconfirmedRuns.remove(run));
        writer.accept(target -> target.indexBlocks(blocks));
      }
    }
  }

  @Override
  public Download startDownload(Descriptor run) {
    NavigableMap<Integer, byte[]> chunks = new TreeMap<>();
    return new Download() {
      @Override
      public void writeChunk(int chunkIndex, byte[] chunk) {
        chunks.put(chunkIndex, chunk);
      }

      @Override
      public void finishRun() {
        List<Digest> digests = chunks.values().stream().map(PaymentRunStore::hashChunk).toList();
        if (!PaymentRunStore.computeDigest(digests).equals(run.digest())) {
          throw new IllegalStateException("the chunks differ from run=" + run);
        }
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        chunks.values().forEach(bytes::writeBytes);
        unconfirmedRuns.put(
            run, ByteReader.decode(bytes.toByteArray(), MemoryPaymentRuns::readBlocks));
      }

      @Override
      public void discardChunks() {
        chunks.clear();
      }
    };
  }

  private Collection<FullBlock> getBlocks(long lastHeight) {
    return content
        .get()
        .indexedBlocks
        .subMap(lastHeight - BLOCKS_PER_RUN + 1, lastHeight + 1)
        .values();
  }

  private @Nullable EncodedRun findRun(Digest digest) {
    return listRuns().stream()
        .filter(run -> run.digest().equals(digest))
        .findFirst()
        .map(run -> encodeRun(run.lastId()))
        .orElse(null);
  }

  private EncodedRun encodeRun(BlockId lastId) {
    boolean isPadded = lastId.height() % (BLOCKS_PER_RUN * PADDING_INTERVAL) == 0;
    byte[] bytes =
        new ByteWriter()
            .writeList(
                getBlocks(lastId.height()).stream().map(MemoryPaymentRuns::encodeContent).toList())
            .writeSizedBytes(new byte[isPadded ? CHUNK_BYTES : 0])
            .toBytes();
    List<Digest> digests =
        IntStream.range(0, PaymentRunStore.countChunks(bytes.length))
            .mapToObj(index -> PaymentRunStore.hashChunk(copyChunk(bytes, index)))
            .toList();
    Descriptor descriptor =
        new Descriptor(
            lastId.height() - BLOCKS_PER_RUN + 1,
            lastId,
            bytes.length,
            PaymentRunStore.computeDigest(digests));
    return new EncodedRun(descriptor, bytes, digests);
  }

  /** Replicas can store one block with different signers in its certificate. */
  private static CompactBlock encodeContent(FullBlock block) {
    return CompactBlock.encodeContent(
        new FullBlock(
            new Block(block.getHeader(), block.block().payload(), null), block.batches()));
  }

  private static byte[] copyChunk(byte[] bytes, int index) {
    int offset = index * CHUNK_BYTES;
    return Arrays.copyOfRange(bytes, offset, Math.min(bytes.length, offset + CHUNK_BYTES));
  }

  private static List<FullBlock> readBlocks(ByteReader reader) {
    List<CompactBlock> blocks = reader.readList("blocks", BLOCKS_PER_RUN, CompactBlock::read);
    reader.readSizedBytes("padding", CHUNK_BYTES);
    return blocks.stream().map(CompactBlock::decodeBlock).toList();
  }
}
