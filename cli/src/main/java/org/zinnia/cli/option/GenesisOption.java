package org.zinnia.cli.option;

import java.io.IOException;
import java.nio.file.Path;
import org.zinnia.client.ClientRuntime;
import org.zinnia.client.QueryClient;
import org.zinnia.node.LibraryPreloader;
import org.zinnia.protocol.document.AnchorFile;
import org.zinnia.protocol.document.Documents;
import org.zinnia.protocol.document.RecordFile;
import org.zinnia.protocol.epoch.EpochHistory;
import org.zinnia.protocol.epoch.MissingRecordsException;
import org.zinnia.protocol.epoch.RecordSource;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The option that names the chain. */
public final class GenesisOption {
  @Option(
      names = "--genesis",
      required = true,
      paramLabel = "FILE",
      description = "The genesis file, or a trust anchor.")
  public Path file;

  @Mixin private FingerprintOption fingerprint;

  /** Omitted records come from the records file, or else from what earlier commands have stored. */
  public EpochHistory readHistory() throws IOException {
    return fingerprint.readAnchor(file);
  }

  /** Like {@link #readHistory}, but fetches the records that this machine lacks from replicas. */
  public EpochHistory readHistoryOnline() throws IOException {
    return readHistory().withRecordSource(this::fetchOmittedRecords);
  }

  /** Returns a runtime that continues from the epochs that earlier commands have verified. */
  public ClientRuntime createRuntime() throws IOException {
    return openRuntime(readHistory());
  }

  public static ClientRuntime createRuntime(Path anchorFile) throws IOException {
    return openRuntime(Documents.readAnchor(anchorFile));
  }

  /** Returns a runtime that holds the newest epoch of a quorum of replicas. */
  public ClientRuntime connectRuntime() throws IOException {
    return fetchEpochs(createRuntime());
  }

  /** Like {@link #connectRuntime()}, but neither continues from stored epochs nor stores any. */
  public static ClientRuntime connectRuntime(EpochHistory history) {
    EpochHistory detached =
        history.getRecordSource() instanceof AnchorFile(Path anchorFile)
            ? history.withRecordSource(RecordFile.ofAnchor(anchorFile))
            : history;
    return fetchEpochs(openRuntime(detached));
  }

  private EpochHistory fetchOmittedRecords(EpochHistory anchor, int recordCount) {
    try {
      return new AnchorFile(file).loadHistory(anchor, recordCount);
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

  private static ClientRuntime openRuntime(EpochHistory history) {
    LibraryPreloader.awaitNetwork();
    return new ClientRuntime(history);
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
