package org.zinnia.cli.option;

import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.slf4j.LoggerFactory;
import org.zinnia.client.ClientRuntime;
import org.zinnia.client.QueryClient;
import org.zinnia.node.LibraryPreloader;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.document.Documents;
import org.zinnia.protocol.document.RecordFile;
import org.zinnia.protocol.document.TrustFile;
import org.zinnia.protocol.epoch.EpochHistory;
import org.zinnia.protocol.epoch.MissingRecordsException;
import org.zinnia.protocol.epoch.RecordSource;
import org.zinnia.protocol.epoch.TrustState;
import picocli.CommandLine.Option;

/** The option that names the chain. */
public final class GenesisOption {
  @Option(
      names = "--genesis",
      required = true,
      paramLabel = "FILE",
      description = "The genesis file, or a trust anchor.")
  public Path file;

  /** Omitted records come from the records file, or else from what earlier commands have stored. */
  public EpochHistory readHistory() throws IOException {
    return Documents.readAnchor(file).withRecordSource(this::loadOmittedRecords);
  }

  /** Like {@link #readHistory}, but fetches the records that this machine lacks from replicas. */
  public EpochHistory readHistoryOnline() throws IOException {
    return Documents.readAnchor(file).withRecordSource(this::fetchOmittedRecords);
  }

  /** Returns a runtime that continues from the epochs that earlier commands have verified. */
  public ClientRuntime createRuntime() throws IOException {
    return createRuntime(file);
  }

  public static ClientRuntime createRuntime(Path anchorFile) throws IOException {
    EpochHistory anchor = Documents.readAnchor(anchorFile);
    ClientRuntime runtime = openRuntime(anchor);
    try {
      List<Path> files = listEpochsFiles(anchorFile, anchor);
      // An earlier command may have been able to write only another one of these files.
      for (Path file : files) {
        if (Files.isRegularFile(file) && Files.isReadable(file)) {
          runtime.readEpochs(file);
        }
      }
      boolean isDirectoryWritable =
          Files.isWritable(Objects.requireNonNull(anchorFile.toAbsolutePath().getParent()));
      attachEpochsFile(runtime, isDirectoryWritable ? files : List.of(files.getLast()));
      return runtime;
    } catch (IOException | RuntimeException exception) {
      runtime.close();
      throw exception;
    }
  }

  /** Returns a runtime that holds the newest epoch of a quorum of replicas. */
  public ClientRuntime connectRuntime() throws IOException {
    return fetchEpochs(createRuntime());
  }

  public static ClientRuntime connectRuntime(EpochHistory history) {
    return fetchEpochs(openRuntime(history));
  }

  private EpochHistory loadOmittedRecords(EpochHistory anchor, int recordCount) {
    try {
      return RecordFile.ofAnchor(file).loadHistory(anchor, recordCount);
    } catch (MissingRecordsException missing) {
      try {
        EpochHistory stored = readStoredHistory(anchor.getPrefix(0));
        if (stored.getEpoch() >= Math.max(recordCount, anchor.getFirstEpoch())) {
          return anchor.mergeHistory(stored);
        }
      } catch (IOException | InvalidDataException exception) {
        missing.addSuppressed(exception);
      }
      throw missing;
    }
  }

  private EpochHistory fetchOmittedRecords(EpochHistory anchor, int recordCount) {
    try {
      return loadOmittedRecords(anchor, recordCount);
    } catch (MissingRecordsException missing) {
      try (ClientRuntime runtime = connectRuntime()) {
        return RecordSource.ofHistory(anchor.mergeHistory(runtime.getHistory().loadAllRecords()))
            .loadHistory(anchor, recordCount);
      } catch (IOException exception) {
        missing.addSuppressed(exception);
        throw missing;
      }
    }
  }

  private EpochHistory readStoredHistory(EpochHistory genesis) throws IOException {
    TrustState state = TrustState.of(genesis);
    for (Path epochsFile : listEpochsFiles(file, genesis)) {
      if (Files.isRegularFile(epochsFile) && Files.isReadable(epochsFile)) {
        state = TrustFile.readState(state, epochsFile);
      }
    }
    return state.getHistory();
  }

  private static ClientRuntime openRuntime(EpochHistory history) {
    LibraryPreloader.awaitNetwork();
    return new ClientRuntime(history);
  }

  /** Stores the records in the first writable one of {@code files}. */
  private static void attachEpochsFile(ClientRuntime runtime, List<Path> files) throws IOException {
    List<String> failures = new ArrayList<>();
    for (Path file : files) {
      try {
        runtime.persistEpochs(file);
        return;
      } catch (FileSystemException exception) {
        failures.add(exception.toString());
      }
    }
    LoggerFactory.getLogger(GenesisOption.class)
        .warn(
            "cannot store new epoch records; set XDG_STATE_HOME to a writable directory: {}",
            failures);
  }

  /** Returns the file beside the anchor, if this chain can use it, and the user's own. */
  private static List<Path> listEpochsFiles(Path anchorFile, EpochHistory anchor)
      throws IOException {
    Path sharedFile = Path.of(anchorFile + ".epochs");
    String stateDirectory =
        Objects.requireNonNullElse(
            System.getenv("XDG_STATE_HOME"), System.getProperty("user.home") + "/.local/state");
    Path userFile = Path.of(stateDirectory, "zinnia", anchor.getChainId().toHex() + ".epochs");
    return TrustFile.isOfAnotherChain(anchor, sharedFile)
        ? List.of(userFile)
        : List.of(sharedFile, userFile);
  }

  private static ClientRuntime fetchEpochs(ClientRuntime runtime) {
    try {
      new QueryClient(runtime, null).listEpochs();
      return runtime;
    } catch (RuntimeException exception) {
      runtime.close();
      throw exception;
    }
  }
}
