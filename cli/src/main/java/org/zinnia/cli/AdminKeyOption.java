package org.zinnia.cli;

import java.io.IOException;
import java.nio.file.Path;
import org.zinnia.protocol.crypto.SigningKey;
import org.zinnia.protocol.document.KeyFiles;
import picocli.CommandLine.Option;

/** The option that names the key with which a bank signs. */
final class AdminKeyOption {
  @Option(
      names = "--admin-key",
      required = true,
      paramLabel = "FILE",
      description = "The bank's admin key.")
  Path file;

  SigningKey readKey() throws IOException {
    return KeyFiles.read(file);
  }
}
