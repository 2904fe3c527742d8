package org.zinnia.cli.consortium;

import java.io.IOException;
import java.nio.file.Path;
import org.zinnia.cli.base.BaseCommand;
import org.zinnia.cli.base.ExitCodes;
import org.zinnia.protocol.crypto.SoftwareSigningKey;
import org.zinnia.protocol.document.KeyFiles;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
    name = "key",
    description = "Create and inspect Ed25519 private keys.",
    subcommands = {KeyCommand.Generate.class, KeyCommand.Show.class},
    footer = "  zinnia key generate replica.key")
public final class KeyCommand extends BaseCommand {
  @Command(
      name = "generate",
      description = "Write a new private key with mode 0600. Never replaces a file.",
      footer = "  zinnia key generate replica.key")
  static final class Generate extends BaseCommand {
    @Parameters(paramLabel = "FILE", description = "The key file to create.")
    private Path file;

    @Override
    public Integer call() throws IOException {
      SoftwareSigningKey key = SoftwareSigningKey.generate();
      KeyFiles.write(file, key);
      printResult(
          createObject().put("file", file.toString()).put("public_key", key.getPublicKey().toHex()),
          "Wrote " + file + " with public key " + key.getPublicKey());
      return ExitCodes.SUCCESS;
    }
  }

  @Command(
      name = "show",
      description = "Print the public key of a private key file.",
      footer = "  zinnia key show replica.key")
  static final class Show extends BaseCommand {
    @Parameters(paramLabel = "FILE", description = "A private key file.")
    private Path file;

    @Override
    public Integer call() throws IOException {
      String publicKey = KeyFiles.read(file).getPublicKey().toHex();
      printResult(
          createObject().put("file", file.toString()).put("public_key", publicKey), publicKey);
      return ExitCodes.SUCCESS;
    }
  }
}
