package org.zinnia.cli.option;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.zinnia.cli.base.CommandException;
import org.zinnia.cli.base.ExitCodes;
import org.zinnia.history.audit.StoredChain;
import org.zinnia.node.config.NodeConfig;
import org.zinnia.node.runner.NodeLayout;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.crypto.PublicKey;
import org.zinnia.protocol.document.Documents;
import org.zinnia.protocol.document.KeyFiles;
import org.zinnia.protocol.epoch.EpochHistory;
import org.zinnia.storage.Backup;
import org.zinnia.storage.Progress;
import picocli.CommandLine.Option;

/** The options that name a stored log: a node's, running or stopped, or a backup. */
public final class LogOptions {
  @Option(names = "--config", paramLabel = "FILE", description = "The node's configuration.")
  private @Nullable Path configFile;

  @Option(
      names = "--data-dir",
      paramLabel = "DIR",
      description = "A backup or a data directory, instead of --config. Requires --genesis.")
  private @Nullable Path dataDirectory;

  @Option(
      names = "--genesis",
      paramLabel = "FILE",
      description = "The genesis file, or a trust anchor.")
  private @Nullable Path genesisFile;

  /** Returns the public replica keys of the node of {@code --config} that this user can read. */
  public List<PublicKey> listReplicaKeys() throws IOException {
    List<PublicKey> keys = new ArrayList<>();
    for (Path file :
        configFile == null ? List.<Path>of() : NodeConfig.read(configFile).replicaKeyFiles()) {
      if (Files.isReadable(file)) {
        keys.add(KeyFiles.read(file).getPublicKey());
      }
    }
    return keys;
  }

  /** A backup that cannot be read completely is invalid, whatever the cause. */
  public static Backup.Summary verifyBackup(Path directory, Consumer<Progress> progress)
      throws IOException {
    try {
      return Backup.verify(directory, progress);
    } catch (AccessDeniedException exception) {
      throw exception;
    } catch (IOException | UncheckedIOException exception) {
      throw new InvalidDataException(String.valueOf(exception.getMessage()));
    }
  }

  /** Like {@link #openChain}, but first checks every file of a backup. */
  public StoredChain openVerifiedChain(Consumer<Progress> progress) throws IOException {
    if (dataDirectory != null && Backup.isBackup(dataDirectory)) {
      verifyBackup(dataDirectory, progress);
    }
    return openChain();
  }

  public StoredChain openChain() throws IOException {
    if (configFile != null && dataDirectory == null) {
      NodeConfig config = NodeConfig.read(configFile);
      EpochHistory anchor =
          Documents.readAnchor(Objects.requireNonNullElse(genesisFile, config.genesisFile()));
      return StoredChain.open(
          config.dataDirectory(), config.archive(), NodeLayout.readTrustedHistory(config, anchor));
    }
    if (configFile == null && dataDirectory != null && genesisFile != null) {
      return StoredChain.open(dataDirectory, null, Documents.readAnchor(genesisFile));
    }
    throw new CommandException(
        ExitCodes.USAGE, "expected either --config, or --data-dir with --genesis");
  }
}
