package org.zinnia.cli.option;

import java.io.IOException;
import java.nio.file.Path;
import org.zinnia.client.ClientRuntime;
import org.zinnia.client.LinkShaper;
import org.zinnia.client.QueryClient;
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

  /** Returns a runtime that holds the newest epoch of any replica. */
  public ClientRuntime connectRuntime() throws IOException {
    return connectRuntime(readHistory());
  }

  public static ClientRuntime connectRuntime(EpochHistory history) {
    ClientRuntime runtime = new ClientRuntime(history, 1, LinkShaper.NONE);
    try {
      new QueryClient(runtime, null).listEpochs();
      return runtime;
    } catch (RuntimeException exception) {
      runtime.close();
      throw exception;
    }
  }
}
