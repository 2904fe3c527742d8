package org.zinnia.client;

import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.zinnia.client.connection.RuntimeCore;
import org.zinnia.protocol.committee.Genesis;
import org.zinnia.protocol.crypto.LibraryVerifier;
import org.zinnia.protocol.document.Documents;
import org.zinnia.protocol.epoch.EpochHistory;

/**
 * The threads, connections and verified data that the clients of one process share. Thread-safe.
 * Close the clients before the runtime.
 */
public final class ClientRuntime implements AutoCloseable {
  private final RuntimeCore core;

  /** Has no file, so it stores no epoch record unless you call {@link #persistEpochs}. */
  public ClientRuntime(Genesis genesis) {
    this(new EpochHistory(genesis, LibraryVerifier.INSTANCE));
  }

  /**
   * {@code anchor} is the root of trust, from {@link Documents#readAnchor}. The runtime stores the
   * epoch records that it verifies beside that file, or else in the user's state directory, and
   * continues from them.
   *
   * <p>If neither a fingerprint nor local records confirm a compact anchor, this call fetches the
   * records from a replica, and throws {@link org.zinnia.protocol.codec.InvalidDataException}
   * unless they confirm it.
   */
  public ClientRuntime(EpochHistory anchor) {
    this(anchor, 1, LinkShaper.NONE);
  }

  /**
   * @param anchor the root of trust; its verifier checks every signature. It must reach an epoch in
   *     which at least one honest replica has its present address and transport key.
   */
  public ClientRuntime(EpochHistory anchor, int threadCount, LinkShaper shaper) {
    this(anchor, ClientEnvironment.create(threadCount), shaper);
  }

  /** The runtime shuts {@code environment} down when it closes. */
  public ClientRuntime(EpochHistory anchor, ClientEnvironment environment, LinkShaper shaper) {
    core = new RuntimeCore(anchor, environment, shaper);
  }

  /** Returns the verified epochs, which grow as replicas send epoch records. */
  public EpochHistory getHistory() {
    return core.getHistory();
  }

  /**
   * Continues from the epoch records in {@code file}, and stores each new one there too, so that no
   * closed epoch's keys are trusted again after a restart. Use it if the default files do not
   * survive one, as in a container.
   */
  public void persistEpochs(Path file) throws IOException {
    core.getEpochs().addFile(file);
  }

  /** Continues from the records in a file of {@link #persistEpochs}, without write access. */
  public void readEpochs(Path file) throws IOException {
    core.getEpochs().readFile(file);
  }

  /**
   * Returns why this runtime's clients have stopped: an epoch has two successors. Otherwise null.
   */
  public @Nullable String findEpochConflict() {
    return core.findEpochConflict();
  }

  @Override
  public void close() {
    core.close();
  }

  RuntimeCore getCore() {
    return core;
  }
}
