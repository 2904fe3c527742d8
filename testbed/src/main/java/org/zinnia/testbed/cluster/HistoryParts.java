package org.zinnia.testbed.cluster;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import java.util.zip.ZipOutputStream;
import org.zinnia.cli.base.FileTrees;
import org.zinnia.node.config.NodeConfig;
import org.zinnia.protocol.block.FullBlock;
import org.zinnia.protocol.codec.ByteReader;
import org.zinnia.protocol.codec.ByteWriter;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.storage.FileChainStore;
import org.zinnia.storage.LogPart;
import org.zinnia.storage.StoreOptions;
import org.zinnia.storage.archive.Archive;
import org.zinnia.storage.archive.ArchiveLocation;
import org.zinnia.storage.archive.ObjectStore;
import org.zinnia.storage.disk.DataDirectory;
import org.zinnia.storage.disk.Disk;
import org.zinnia.storage.disk.FailureLatch;
import org.zinnia.storage.disk.FaultInjector;
import org.zinnia.storage.index.IndexTable;
import org.zinnia.storage.index.TableFiles;
import org.zinnia.storage.log.SegmentFiles;
import org.zinnia.testbed.cluster.HistoryBlocks.Tip;
import org.zinnia.testbed.layout.ClusterDirectory;

/**
 * The archived start of a generated history, in parts that any threads and machines can write at
 * the same time. A part is signed twice: first for its headers, which the next part waits for, and
 * then for its segments. Its index and its references to objects are one further object.
 */
public final class HistoryParts {
  /** About 59 MB. */
  private static final int BLOCKS_PER_SEGMENT = 150;

  private static final Duration WAIT_TIMEOUT = Duration.ofMinutes(15);
  private static final int UPLOAD_ATTEMPT_COUNT = 10;
  private static final int DOWNLOAD_COUNT = 4;

  private final HistoryBlocks blocks;
  private final ObjectStore objects;
  private final Path workDirectory;
  private final int blocksPerSegment;
  private final int segmentCount;

  HistoryParts(
      HistoryBlocks blocks,
      ObjectStore objects,
      Path workDirectory,
      int blocksPerSegment,
      int segmentCount) {
    this.blocks = blocks;
    this.objects = objects;
    this.workDirectory = workDirectory;
    this.blocksPerSegment = blocksPerSegment;
    this.segmentCount = segmentCount;
  }

  /** The parts end where a node would stop archiving, shortly below the snapshot. */
  public static HistoryParts create(ClusterDirectory cluster) throws IOException {
    HistoryBlocks blocks = new HistoryBlocks(cluster);
    if (!(NodeConfig.read(cluster.getConfigFile(0)).archive()
        instanceof ArchiveLocation.Bucket(ObjectStore objects))) {
      throw new InvalidDataException(cluster.directory() + " was created without --archive-url");
    }
    int segmentCount = (int) Math.max(0, blocks.snapshotHeight / BLOCKS_PER_SEGMENT - 1);
    return new HistoryParts(
        blocks, objects, cluster.getReplicaRoot(), BLOCKS_PER_SEGMENT, segmentCount);
  }

  /** Returns the number of parts that this shard has. */
  public int generateParts(int shardIndex, int shardCount, Consumer<String> progress)
      throws IOException {
    InvalidDataException.require(
        shardIndex >= 0 && shardIndex < shardCount,
        "shard %d is not below the count of %d",
        shardIndex,
        shardCount);
    List<Integer> parts =
        IntStream.range(0, countParts())
            .filter(part -> part % shardCount == shardIndex)
            .boxed()
            .toList();
    HistoryTasks.runTasks(
        parts,
        Runtime.getRuntime().availableProcessors(),
        part -> {
          generatePart(part);
          progress.accept("Stored part " + (part + 1) + " of " + countParts());
        });
    return parts.size();
  }

  HistoryBlocks getBlocks() {
    return blocks;
  }

  StoreOptions getStoreOptions() {
    return StoreOptions.DEFAULTS.withArchive(new ArchiveLocation.Bucket(objects));
  }

  /**
   * Makes the empty {@code root} a data directory that ends with the parts and has their payment
   * index, and returns its tip.
   */
  Tip installParts(Path root, Consumer<String> progress) throws IOException {
    DataDirectory directory = new DataDirectory(Files.createDirectories(root));
    directory.prepareLayout(new Disk(FaultInjector.NONE), blocks.chainId);
    List<Integer> parts = new ArrayList<>(IntStream.range(0, countParts()).boxed().toList());
    // Otherwise all machines would read from the same disk at once.
    Collections.shuffle(parts);
    HistoryTasks.runTasks(
        parts, DOWNLOAD_COUNT, part -> extractFiles(waitForObject("files", part), root));
    Files.createFile(directory.getLogDirectory().resolve(SegmentFiles.createName(segmentCount)));
    Tip tip = waitForTip(countParts());
    progress.accept("Downloaded the block index of " + countParts() + " parts");
    if (segmentCount > 0) {
      long forgottenHeight = blocks.getForgottenHeight();
      new HistoryIndex(blocks.shape)
          .writeRuns(
              root,
              new ArchiveLocation.Bucket(objects),
              forgottenHeight == 0 ? 0 : forgottenHeight + 1,
              tip.header().height(),
              progress);
    }
    return tip;
  }

  private int countParts() {
    return Math.ceilDiv(segmentCount, LogPart.SEGMENT_COUNT);
  }

  private void generatePart(int part) throws IOException {
    int firstSegment = part * LogPart.SEGMENT_COUNT;
    int endSegment = Math.min(segmentCount, firstSegment + LogPart.SEGMENT_COUNT);
    List<HistoryBlocks.Summary> summaries =
        LongStream.range(
                Math.max(1, (long) firstSegment * blocksPerSegment),
                (long) endSegment * blocksPerSegment)
            .parallel()
            .mapToObj(height -> blocks.signContent(height).summary())
            .toList();
    Tip start = waitForTip(part);
    Tip end = start;
    for (HistoryBlocks.Summary summary : summaries) {
      end = end.append(blocks.createHeader(end, summary));
    }
    putObject("tip", part + 1, end.encode());
    DataDirectory directory = new DataDirectory(workDirectory.resolve("history-part-" + part));
    FileTrees.deleteTree(directory.root());
    writeSegments(directory, start, firstSegment, endSegment);
    putObject("files", part, packFiles(directory, firstSegment));
    FileTrees.deleteTree(directory.root());
  }

  private void writeSegments(DataDirectory directory, Tip start, int firstSegment, int endSegment)
      throws IOException {
    StoreOptions options = getStoreOptions().withSegmentBytes(StoreOptions.MAXIMUM_SEGMENT_BYTES);
    Archive archive = new Archive(new Disk(FaultInjector.NONE), options.archive());
    SegmentFiles segments = new SegmentFiles(archive, directory.getLogDirectory());
    Tip tip = start;
    try (FileChainStore store =
        firstSegment == 0
            ? FileChainStore.open(directory.root(), blocks.chainId, options)
            : LogPart.open(
                directory.root(),
                blocks.chainId,
                options,
                firstSegment,
                start.header().computeId(),
                start.history())) {
      // Each replica's machine computes the payment index, so the runs of a part only take space.
      store.getPaymentIndex().forgetPayments((long) endSegment * blocksPerSegment);
      if (firstSegment == 0) {
        HistoryBlocks.commitBlock(store, FullBlock.createGenesis(blocks.chainId));
      }
      for (int segment = firstSegment; segment < endSegment; segment++) {
        for (HistoryBlocks.Content content :
            LongStream.range(tip.header().height() + 1, (segment + 1L) * blocksPerSegment)
                .parallel()
                .mapToObj(blocks::signContent)
                .toList()) {
          FullBlock block = blocks.createBlock(tip, content);
          HistoryBlocks.commitBlock(store, block);
          tip = tip.append(block.getHeader());
        }
        store.sealSegment();
        store.sync();
        moveFile(archive, segments.getLocalPath(segment));
      }
    }
  }

  private static void moveFile(Archive archive, Path path) throws IOException {
    retryUpload(() -> archive.prepareMove(path).run());
  }

  private Tip waitForTip(int part) throws IOException {
    return part == 0
        ? blocks.getGenesisTip()
        : ByteReader.decode(waitForObject("tip", part), Tip::read);
  }

  private void putObject(String kind, int part, byte[] content) throws IOException {
    byte[] sizedContent = new ByteWriter().writeSizedBytes(content).toBytes();
    retryUpload(
        () ->
            objects.putObject(createName(kind, part), ObjectStore.Content.wrapBytes(sizedContent)));
  }

  private byte[] waitForObject(String kind, int part) throws IOException {
    long deadlineNanos = System.nanoTime() + WAIT_TIMEOUT.toNanos();
    while (true) {
      try {
        byte[] length = new byte[Integer.BYTES];
        objects.readRange(createName(kind, part), ObjectStore.NEWEST_VERSION, 0, length);
        byte[] content = new byte[ByteBuffer.wrap(length).getInt()];
        objects.readRange(
            createName(kind, part), ObjectStore.NEWEST_VERSION, Integer.BYTES, content);
        return content;
      } catch (IOException exception) {
        if (System.nanoTime() > deadlineNanos || Thread.currentThread().isInterrupted()) {
          throw new IOException(
              "run 'cluster history' for every shard: " + exception.getMessage(), exception);
        }
        LockSupport.parkNanos(200_000_000);
      }
    }
  }

  private String createName(String kind, int part) {
    return "history-%s-%d-%s-%d".formatted(blocks.chainId, blocks.shape.historyBytes(), kind, part);
  }

  /** Packs the part's tables and references. */
  private static byte[] packFiles(DataDirectory directory, int firstSegment) throws IOException {
    List<Path> paths = new ArrayList<>(TableFiles.listTables(directory.getIndexDirectory()));
    paths.removeIf(path -> IndexTable.SegmentRange.parseName(path).first() < firstSegment);
    for (Path parent : directory.listSubdirectories()) {
      paths.addAll(Disk.listFiles(parent.resolve(Archive.REFERENCE_DIRECTORY_NAME), ".*"));
    }
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (ZipOutputStream output = new ZipOutputStream(bytes)) {
      for (Path path : paths) {
        output.putNextEntry(new ZipEntry(directory.root().relativize(path).toString()));
        Files.copy(path, output);
      }
    }
    return bytes.toByteArray();
  }

  private static void extractFiles(byte[] packed, Path root) throws IOException {
    try (ZipInputStream input = new ZipInputStream(new ByteArrayInputStream(packed))) {
      for (ZipEntry entry = input.getNextEntry(); entry != null; entry = input.getNextEntry()) {
        InvalidDataException.require(
            entry.getName().matches("(\\w+/){1,2}\\d[\\w.-]+"), "a part has an invalid file name");
        Path path = root.resolve(entry.getName());
        Files.createDirectories(Objects.requireNonNull(path.getParent()));
        Files.copy(input, path);
      }
    }
  }

  private static void retryUpload(FailureLatch.FileTask upload) throws IOException {
    for (int attemptCount = 1; ; attemptCount++) {
      try {
        upload.run();
        return;
      } catch (IOException exception) {
        if (attemptCount == UPLOAD_ATTEMPT_COUNT) {
          throw exception;
        }
        LockSupport.parkNanos(attemptCount * 500_000_000L);
      }
    }
  }
}
