package org.zinnia.protocol.document;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.zinnia.protocol.codec.ByteReader;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.epoch.EpochHistory;
import org.zinnia.protocol.epoch.EpochRecord;
import org.zinnia.protocol.epoch.MissingRecordsException;
import org.zinnia.protocol.epoch.TrustState;
import org.zinnia.protocol.file.DurableFiles;
import org.zinnia.protocol.file.UpdateLock;
import org.zinnia.protocol.hash.Digest;

/** A {@link TrustState} that survives restarts. Threads and processes can share one file. */
public final class TrustFile {
  /** The version, the chain id and the number of records. */
  private static final int HEADER_LENGTH = 1 + Digest.LENGTH + Integer.BYTES;

  private final @Nullable Path file;
  private volatile TrustState state;

  private TrustFile(@Nullable Path file, TrustState state) {
    this.file = file;
    this.state = state;
  }

  /** {@code file} is created after the first epoch change. With null, nothing is stored. */
  public static TrustFile open(EpochHistory anchor, @Nullable Path file) throws IOException {
    TrustFile trust = new TrustFile(file, TrustState.of(anchor));
    if (file != null
        && (Files.exists(file)
            ? !isCoveredBySummary(anchor, file)
            : anchor.getEpoch() > 0 && anchor.hasAllRecords())) {
      trust.state = trust.storeState(trust.state);
    }
    return trust;
  }

  /**
   * Returns {@code state} merged with {@code file}. It needs no lock, because writes are atomic.
   */
  public static TrustState readState(TrustState state, Path file) throws IOException {
    return isCoveredBySummary(state.getHistory(), file)
        ? state
        : mergeContent(state, Files.readAllBytes(file), file);
  }

  /** Returns whether {@code file} is readable and holds the records of another chain. */
  public static boolean isOfAnotherChain(EpochHistory anchor, Path file) throws IOException {
    try {
      return Files.isReadable(file)
          && Files.isRegularFile(file)
          && !TrustState.readChainId(readHeader(file)).equals(anchor.getChainId());
    } catch (InvalidDataException exception) {
      // Opening the file reports the damage.
      return false;
    }
  }

  public TrustState getState() {
    return state;
  }

  /** Applies {@link TrustState#acceptRecord}. The result is durable before any thread sees it. */
  public TrustState acceptRecord(EpochRecord record) throws IOException {
    return acceptRecords(List.of(record));
  }

  /** Like {@link #acceptRecord}, with one write for all of {@code records}. */
  public synchronized TrustState acceptRecords(List<EpochRecord> records) throws IOException {
    TrustState next = state;
    for (EpochRecord record : records) {
      next = next.acceptRecord(record);
    }
    if (!next.equals(state)) {
      state = storeState(next);
    }
    return state;
  }

  /** Returns {@code next} merged with what other processes have stored. */
  private TrustState storeState(TrustState next) throws IOException {
    if (file == null) {
      return next;
    }
    Files.createDirectories(file.toAbsolutePath().getParent());
    return UpdateLock.runUpdate(
        file,
        () -> {
          byte[] stored = Files.exists(file) ? Files.readAllBytes(file) : null;
          TrustState merged = stored == null ? next : mergeContent(next, stored, file);
          byte[] encoded = merged.encode();
          if (!Arrays.equals(encoded, stored)) {
            DurableFiles.replaceFile(file, encoded);
          }
          return merged;
        });
  }

  /** Returns whether {@code file} has no epoch after those that a compact history omits. */
  private static boolean isCoveredBySummary(EpochHistory history, Path file) throws IOException {
    if (history.hasAllRecords()) {
      return false;
    }
    try {
      ByteReader reader = readHeader(file);
      return TrustState.readChainId(reader).equals(history.getChainId())
          && reader.readEpoch() <= history.getFirstEpoch();
    } catch (InvalidDataException exception) {
      // Merging the file reports the damage.
      return false;
    }
  }

  private static ByteReader readHeader(Path file) throws IOException {
    try (InputStream input = Files.newInputStream(file)) {
      return new ByteReader(ByteBuffer.wrap(input.readNBytes(HEADER_LENGTH)));
    }
  }

  private static TrustState mergeContent(TrustState state, byte[] stored, Path file)
      throws IOException {
    try {
      return state.mergeStored(stored);
    } catch (MissingRecordsException exception) {
      throw new IOException("cannot check " + file + ": " + exception.getMessage(), exception);
    } catch (InvalidDataException exception) {
      throw new IOException(
          file + " is not a valid file of epoch records: " + exception.getMessage(), exception);
    }
  }
}
