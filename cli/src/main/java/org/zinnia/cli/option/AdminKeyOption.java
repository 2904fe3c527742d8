package org.zinnia.cli.option;

import java.io.IOException;
import java.nio.file.Path;
import org.zinnia.protocol.crypto.SigningKey;
import org.zinnia.protocol.document.KeyFiles;
import picocli.CommandLine.Option;

/** The option that names the key with which a bank signs. */
public final class AdminKeyOption {
  @Option(
      names = "--admin-key",
      required = true,
      paramLabel = "FILE",
      description = "The bank's admin key.")
  public Path file;

  public SigningKey readKey() throws IOException {
    return KeyFiles.read(file);
  }
}
