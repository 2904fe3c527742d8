package org.zinnia.cli.option;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import org.zinnia.client.ClientRuntime;
import org.zinnia.client.QueryClient;
import org.zinnia.node.LibraryPreloader;
import org.zinnia.protocol.document.Documents;
import org.zinnia.protocol.epoch.EpochHistory;
import picocli.CommandLine.Option;

/** The option that names the chain. */
public final class GenesisOption {
  @Option(
      names = "--genesis",
      required = true,
      paramLabel = "FILE",
      description = "The genesis file, or a trust anchor.")
  public Path file;

  public EpochHistory readHistory() throws IOException {
    return Documents.readAnchor(file);
  }

  /** Returns a runtime that continues from the epochs that earlier commands have verified. */
  public ClientRuntime createRuntime() throws IOException {
    return createRuntime(file);
  }

  public static ClientRuntime createRuntime(Path anchorFile) throws IOException {
    EpochHistory anchor = Documents.readAnchor(anchorFile);
    ClientRuntime runtime = openRuntime(anchor);
    try {
      runtime.persistEpochs(selectEpochsFile(anchorFile, anchor));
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

  private static ClientRuntime openRuntime(EpochHistory history) {
    LibraryPreloader.awaitNetwork();
    return new ClientRuntime(history);
  }

  /** The file is beside the anchor, or in the user's state directory if that is read-only. */
  private static Path selectEpochsFile(Path anchorFile, EpochHistory anchor) {
    if (Files.isWritable(Objects.requireNonNull(anchorFile.toAbsolutePath().getParent()))) {
      return Path.of(anchorFile + ".epochs");
    }
    String stateDirectory =
        Objects.requireNonNullElse(
            System.getenv("XDG_STATE_HOME"), System.getProperty("user.home") + "/.local/state");
    return Path.of(stateDirectory, "zinnia", anchor.getChainId().toHex() + ".epochs");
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
