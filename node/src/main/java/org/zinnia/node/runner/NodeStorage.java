package org.zinnia.node.runner;

import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.zinnia.consensus.signer.SignerState;
import org.zinnia.io.MonotonicClock;
import org.zinnia.io.ThrottledLog;
import org.zinnia.node.config.NodeConfig;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.document.TrustFile;
import org.zinnia.protocol.epoch.EpochHistory;
import org.zinnia.protocol.epoch.TrustState;
import org.zinnia.protocol.file.DurableFiles;
import org.zinnia.protocol.hash.Digest;
import org.zinnia.storage.FileChainStore;
import org.zinnia.storage.StoreOptions;
import org.zinnia.storage.disk.DataDirectory;
import org.zinnia.storage.signer.FileSignerStore;

/** The open, locked data and signer directories. */
record NodeStorage(FileChainStore chainStore, FileSignerStore signerStore, Path trustFile)
    implements Closeable {
  /** In the signer directory: the operator has confirmed that the signer state is absent. */
  private static final String REJOIN_MARKER = "rejoin";

  /** In the signer directory: the verified epoch records, which outlive the data directory. */
  private static final String TRUST_FILE_NAME = "epochs.trust";

  private static final long SLOW_SYNC_MILLIS = 200;
  private static final ThrottledLog SLOW_SYNC_LOG = new ThrottledLog(NodeStorage.class);

  static void create(NodeConfig config, Digest chainId) throws IOException {
    FileChainStore.open(config.dataDirectory(), chainId).close();
    FileSignerStore.create(config.signerDirectory(), SignerState.createInitial().encode());
  }

  static @Nullable Path prepareRejoin(NodeConfig config, Digest chainId, boolean keepsSignerState)
      throws IOException {
    if (keepsSignerState) {
      requireSignerDirectory(config);
    }
    // Opening takes both locks, so nothing changes under a running node.
    try (NodeStorage storage = openDirectories(config, chainId, /* loadsState= */ false)) {
      if (keepsSignerState) {
        storage.checkSignerState(config.signerDirectory());
        return null;
      }
      boolean hasState = storage.signerStore.load() != null;
      Path discardDirectory = hasState ? discardSignerState(config.signerDirectory()) : null;
      DurableFiles.replaceFile(config.signerDirectory().resolve(REJOIN_MARKER), new byte[0]);
      return discardDirectory;
    }
  }

  static NodeStorage open(NodeConfig config, Digest chainId) throws IOException {
    if (Files.notExists(new DataDirectory(config.dataDirectory()).getFormatFile())) {
      throw createMissingStateError(
          "data_directory "
              + config.dataDirectory()
              + " is missing or empty, or lacks its FORMAT file as after an unfinished restore");
    }
    requireSignerDirectory(config);
    NodeStorage storage = openDirectories(config, chainId, /* loadsState= */ true);
    try {
      storage.checkSignerState(config.signerDirectory());
      storage.chainStore.createScrubber().reportMissingSegments();
      return storage;
    } catch (IOException exception) {
      storage.close();
      throw exception;
    }
  }

  TrustState loadTrustState(EpochHistory anchor) throws IOException {
    return loadTrustState(trustFile, anchor);
  }

  /** Takes no lock, because the file is replaced atomically. */
  static TrustState loadTrustState(NodeConfig config, EpochHistory anchor) throws IOException {
    requireOwnChain(config, anchor);
    return loadTrustState(config.signerDirectory().resolve(TRUST_FILE_NAME), anchor);
  }

  static void requireOwnChain(NodeConfig config, EpochHistory anchor) throws IOException {
    DataDirectory data = new DataDirectory(config.dataDirectory());
    InvalidDataException.require(
        Files.notExists(data.getFormatFile()) || data.readChainId().equals(anchor.getChainId()),
        "data_directory %s is of another chain, but the genesis is chain %s",
        config.dataDirectory(),
        anchor.getChainId().toHex());
    Path trustFile = config.signerDirectory().resolve(TRUST_FILE_NAME);
    InvalidDataException.require(
        !TrustFile.isOfAnotherChain(anchor, trustFile),
        "%s is of another chain, but the genesis is chain %s",
        trustFile,
        anchor.getChainId().toHex());
  }

  private static TrustState loadTrustState(Path trustFile, EpochHistory anchor) throws IOException {
    try {
      return Files.notExists(trustFile)
          ? TrustState.of(anchor)
          : TrustState.restore(anchor, Files.readAllBytes(trustFile));
    } catch (InvalidDataException exception) {
      throw new IOException(
          trustFile
              + " is invalid: "
              + exception.getMessage()
              + ". Set genesis_file to a current trust anchor, and delete it",
          exception);
    }
  }

  /** Writes only a change, so that a node with a full disk can start. */
  void saveTrustState(TrustState trust) {
    byte[] encoded = trust.encode();
    try {
      if (!Files.exists(trustFile) || !Arrays.equals(Files.readAllBytes(trustFile), encoded)) {
        DurableFiles.replaceFile(trustFile, encoded);
      }
    } catch (IOException exception) {
      throw new UncheckedIOException("cannot write " + trustFile, exception);
    }
  }

  /** Makes the chain durable first, because the signer state refers to stored blocks. */
  void sync(byte @Nullable [] signerState) {
    long startMillis = MonotonicClock.getMillis();
    chainStore.sync();
    long logMillis = MonotonicClock.getMillis() - startMillis;
    if (signerState != null) {
      signerStore.writeAndSync(signerState);
    }
    long totalMillis = MonotonicClock.getMillis() - startMillis;
    if (totalMillis >= SLOW_SYNC_MILLIS) {
      SLOW_SYNC_LOG
          .atWarn()
          .addKeyValue("log_ms", logMillis)
          .addKeyValue("signer_ms", totalMillis - logMillis)
          .log("slow disk sync");
    }
  }

  @Override
  public void close() throws IOException {
    try (signerStore) {
      chainStore.close();
    }
  }

  private static void requireSignerDirectory(NodeConfig config) throws IOException {
    if (!NodeLayout.hasEntries(config.signerDirectory())) {
      throw createMissingStateError(
          "signer_directory " + config.signerDirectory() + " is missing or empty");
    }
  }

  /** A corrupt state needs no confirmation: the right volume is evidently mounted. */
  private void checkSignerState(Path directory) throws IOException {
    Path marker = directory.resolve(REJOIN_MARKER);
    if (signerStore.load() != null) {
      Files.deleteIfExists(marker);
    } else if (!Files.exists(marker) && signerStore.getMetrics().getCorruptionCount() == 0) {
      throw createMissingStateError("signer_directory " + directory + " holds no signer state");
    }
  }

  private static NodeStorage openDirectories(NodeConfig config, Digest chainId, boolean loadsState)
      throws IOException {
    FileSignerStore signerStore = FileSignerStore.open(config.signerDirectory());
    try {
      // Replicas store the same blocks, so equal sizes would make all index a segment at once.
      int segmentBytes =
          (int)
              (StoreOptions.DEFAULTS.segmentBytes()
                  * ThreadLocalRandom.current().nextDouble(0.75, 1.25));
      StoreOptions options =
          StoreOptions.DEFAULTS
              .withSegmentBytes(segmentBytes)
              .withArchive(config.archive())
              .withReserveBytes(config.reserveBytes());
      return new NodeStorage(
          loadsState
              ? FileChainStore.openWithState(config.dataDirectory(), chainId, options)
              : FileChainStore.open(config.dataDirectory(), chainId, options),
          signerStore,
          config.signerDirectory().resolve(TRUST_FILE_NAME));
    } catch (IOException | RuntimeException exception) {
      signerStore.close();
      throw exception;
    }
  }

  /** Moves the files into a subdirectory, because the directory itself can be a mount point. */
  private static Path discardSignerState(Path directory) throws IOException {
    Path target = Files.createTempDirectory(directory, "discarded-");
    try (Stream<Path> entries = Files.list(directory)) {
      for (Path file :
          entries
              .filter(Files::isRegularFile)
              .filter(entry -> !entry.endsWith(TRUST_FILE_NAME))
              .toList()) {
        Files.move(file, target.resolve(file.getFileName()));
      }
    }
    return target;
  }

  private static IOException createMissingStateError(String cause) {
    return new IOException(cause + ". Mount its volume, or if it is lost run `zinnia node rejoin`");
  }
}
