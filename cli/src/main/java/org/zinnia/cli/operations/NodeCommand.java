package org.zinnia.cli.operations;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.zinnia.cli.base.BaseCommand;
import org.zinnia.cli.base.CommandException;
import org.zinnia.cli.base.ExitCodes;
import org.zinnia.cli.base.ServiceStart;
import org.zinnia.cli.consortium.GenesisCommand;
import org.zinnia.cli.option.ConfigOption;
import org.zinnia.cli.option.GenesisOption;
import org.zinnia.node.config.NodeConfig;
import org.zinnia.node.runner.HeapMonitor;
import org.zinnia.node.runner.HeapTooSmallException;
import org.zinnia.node.runner.NodeKeys;
import org.zinnia.node.runner.NodeLayout;
import org.zinnia.node.upgrade.FileStamps;
import org.zinnia.node.upgrade.NodeSupervisor;
import org.zinnia.node.upgrade.ParentConnection;
import org.zinnia.node.upgrade.ReleaseMismatchException;
import org.zinnia.protocol.document.TrustAnchorDocument;
import org.zinnia.protocol.file.DurableFiles;
import org.zinnia.protocol.memory.StateSize;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "node",
    description = "Set up and run a replica or an observer.",
    subcommands = {
      NodeCommand.Init.class,
      NodeCommand.Start.class,
      NodeCommand.Rejoin.class,
      NodeStageCommand.class,
      NodeStageCommand.Unstage.class,
      NodeScrubCommand.class,
      NodeIndexCommand.class,
      NodeCheckUpgradeCommand.class
    },
    footer = "  zinnia node start --config bank0/node.toml")
public final class NodeCommand extends BaseCommand {
  @Command(
      name = "init",
      description = {
        "Create node.toml, the data directory and the signer state. Run it once for each replica key;",
        "after a disk loss use 'node rejoin'."
      },
      footer = {
        "  zinnia node init --dir bank0 --genesis genesis.json --member alpha.json \\",
        "    --replica-key replica.key --transport-key transport.key"
      })
  static final class Init extends BaseCommand {
    @Option(
        names = "--dir",
        required = true,
        paramLabel = "DIR",
        description = "The node's directory.")
    private Path directory;

    @Option(
        names = "--state-dir",
        paramLabel = "DIR",
        description = "The parent of the data and signer directories. Default: --dir.")
    private @Nullable Path stateDirectory;

    @Mixin private GenesisOption genesis;

    @Option(
        names = "--transport-key",
        required = true,
        paramLabel = "FILE",
        description = "The key for TLS connections.")
    private Path transportKeyFile;

    @Option(
        names = "--replica-key",
        paramLabel = "FILE",
        description = "The key for votes. It must never have signed.")
    private @Nullable Path replicaKeyFile;

    @Option(names = "--observer", description = "Follow the log without a replica key.")
    private boolean isObserver;

    @Option(
        names = "--member",
        required = true,
        paramLabel = "FILE",
        description =
            "The bank's own copy of this node's member file. It shows that the genesis is the one that the bank signed.")
    private Path memberFile;

    @Option(
        names = "--peer-listen",
        paramLabel = "HOST:PORT",
        description = "Default: the advertised peer address.")
    private @Nullable String peerAddress;

    @Option(
        names = "--gateway-listen",
        paramLabel = "HOST:PORT",
        description = "Default: the advertised gateway address.")
    private @Nullable String gatewayAddress;

    @Option(
        names = "--operator-listen",
        paramLabel = "HOST:PORT",
        description = "The operator API's address.")
    private String operatorAddress = NodeConfig.DEFAULT_OPERATOR_ADDRESS;

    @Override
    public Integer call() throws IOException {
      if (isObserver == (replicaKeyFile != null)) {
        throw new CommandException(ExitCodes.USAGE, "expected either --replica-key or --observer");
      }
      // A second signer state for one key would let it sign proof against itself.
      Path marker =
          replicaKeyFile == null ? null : Path.of(replicaKeyFile.toRealPath() + ".initialized");
      if (marker != null && Files.exists(marker)) {
        throw new CommandException(
            ExitCodes.INVALID,
            "%s already has a signer state, as %s records. If that state is lost, run `zinnia node rejoin`"
                .formatted(replicaKeyFile, marker));
      }
      GenesisCommand.requireApprovals(genesis.file);
      Path configFile = initializeNode(marker);
      String chainId = TrustAnchorDocument.readFile(genesis.file).chainId().toHex();
      printResult(
          createObject().put("config", configFile.toString()).put("chain_id", chainId),
          "Created %s for chain %s. Start the node with: zinnia node start --config %s"
              .formatted(configFile, chainId, configFile));
      return ExitCodes.SUCCESS;
    }

    /** Creates {@code marker} first, so that a signer state never exists without it. */
    private Path initializeNode(@Nullable Path marker) throws IOException {
      if (marker != null) {
        createMarker(marker);
      }
      try {
        return NodeLayout.initialize(directory, genesis.file, createOptions());
      } catch (IOException | RuntimeException exception) {
        if (marker != null) {
          Files.delete(marker);
        }
        throw exception;
      }
    }

    private void createMarker(Path marker) {
      Path configFile = directory.resolve(NodeLayout.CONFIG_FILE_NAME).toAbsolutePath();
      try {
        DurableFiles.createFile(marker, (configFile + "\n").getBytes(StandardCharsets.UTF_8));
      } catch (IOException exception) {
        throw new CommandException(
            ExitCodes.UNAVAILABLE,
            "nothing was created, because %s cannot be written (%s). That file prevents a second signer state for the key, so its directory must be writable during this command"
                .formatted(marker, exception));
      }
    }

    private Map<String, Object> createOptions() {
      Map<String, Object> options = new HashMap<>();
      if (stateDirectory != null) {
        options.put("data_directory", formatPath(stateDirectory.resolve("data")));
        options.put("signer_directory", formatPath(stateDirectory.resolve("signer")));
      }
      options.put("transport_key_file", formatPath(transportKeyFile));
      options.put(
          "replica_key_files",
          replicaKeyFile == null ? List.of() : List.of(formatPath(replicaKeyFile)));
      options.put("operator_listen_address", operatorAddress);
      options.put("member_file", formatPath(memberFile));
      Optional.ofNullable(peerAddress)
          .ifPresent(address -> options.put("peer_listen_address", address));
      Optional.ofNullable(gatewayAddress)
          .ifPresent(address -> options.put("gateway_listen_address", address));
      return options;
    }

    /** A file inside the node's directory is named relatively, so the directory can be moved. */
    private String formatPath(Path file) {
      Path base = directory.toAbsolutePath().normalize();
      Path absoluteFile = file.toAbsolutePath().normalize();
      return (absoluteFile.startsWith(base) ? base.relativize(absoluteFile) : absoluteFile)
          .toString();
    }
  }

  @Command(
      name = "start",
      description = {
        "Run the node until SIGTERM or Ctrl-C. Never creates state. Logs go to standard error.",
        "Exit code 2: the configuration, the genesis or a key file is invalid, the heap is too small, or the release is the wrong one, so a restart is useless."
      },
      footer = "  zinnia node start --config bank0/node.toml")
  static final class Start extends BaseCommand {
    @Mixin private ConfigOption node;

    @Option(names = "--observer", description = "Follow the log without loading any replica key.")
    private boolean isObserver;

    @Option(names = NodeProgram.CHILD_OPTION, hidden = true)
    private boolean isChild;

    private @Nullable FileStamps configStamps;
    private @Nullable NodeConfig validConfig;

    @Override
    public Integer call() throws IOException, InterruptedException {
      checkHeapSize();
      if (isChild) {
        boolean hasSpareCores = getCurrentConfig().workerThreads() > 0;
        ParentConnection.openConnection().waitForStart(hasSpareCores, this::getCurrentConfig);
      }
      NodeConfig config = getCurrentConfig();
      NodeSupervisor supervisor =
          new NodeSupervisor(
              config, node.file, new NodeProgram(config, node.file, isObserver, isChild));
      startNode(supervisor);
      printResult(
          createObject()
              .put("peer_address", config.peerListenAddress())
              .put("gateway_address", config.gatewayListenAddress())
              .put("operator_address", config.operatorListenAddress()),
          "The node is running. Its status is at http://"
              + config.operatorListenAddress()
              + "/v1/status");
      return supervisor.superviseNode();
    }

    private static void startNode(NodeSupervisor supervisor) throws IOException {
      QueuedStandardError log = QueuedStandardError.installStream();
      try {
        supervisor.startNode();
        Runnable shutdown =
            () -> {
              try {
                supervisor.close();
              } finally {
                log.uninstallStream();
              }
            };
        Runtime.getRuntime().addShutdownHook(new Thread(shutdown, "zinnia-shutdown"));
      } catch (ReleaseMismatchException | HeapTooSmallException exception) {
        log.uninstallStream();
        throw new CommandException(ExitCodes.USAGE, String.valueOf(exception.getMessage()));
      } catch (Throwable failure) {
        log.uninstallStream();
        throw failure;
      }
    }

    private static void checkHeapSize() {
      try {
        HeapMonitor.requireHeap(StateSize.EMPTY);
      } catch (HeapTooSmallException exception) {
        throw new CommandException(ExitCodes.USAGE, String.valueOf(exception.getMessage()));
      }
    }

    /** A staged process can wait for days, so it reads the files again once they have changed. */
    private NodeConfig getCurrentConfig() throws IOException {
      FileStamps stamps = FileStamps.readStamps(node.file);
      if (validConfig == null || !stamps.equals(configStamps)) {
        configStamps = stamps;
        validConfig = readValidConfig();
      }
      return validConfig;
    }

    private NodeConfig readValidConfig() throws IOException {
      return ServiceStart.runStart(
          () -> {
            NodeConfig config =
                NodeConfig.read(
                    node.file, isObserver ? Map.of("replica_key_files", List.of()) : Map.of());
            GenesisCommand.requireApprovals(config.genesisFile());
            NodeLayout.requireOwnChain(config);
            NodeKeys.read(config);
            return config;
          });
    }
  }

  @Command(
      name = "rejoin",
      description = {
        "Prepare a stopped node whose disk is lost or restored from an older copy. Creates the missing",
        "directories and discards the signer state. Deletes nothing. At its next start the node catches",
        "up, and signs only once its peers have shown that this is safe."
      },
      footer =
          "  zinnia node rejoin --config bank0/node.toml && zinnia node start --config bank0/node.toml")
  static final class Rejoin extends BaseCommand {
    @Mixin private ConfigOption node;

    @Option(
        names = "--keep-signer-state",
        description = "Only the data is lost; the signer directory is current.")
    private boolean keepsSignerState;

    @Override
    public Integer call() throws IOException {
      Path discarded = NodeLayout.prepareRejoin(node.readConfig(), keepsSignerState);
      printResult(
          createObject()
              .put("config", node.file.toString())
              .put("discarded_signer_state", discarded == null ? null : discarded.toString()),
          (discarded == null ? "" : "Moved the signer state to " + discarded + ". ")
              + "Start the node with: zinnia node start --config "
              + node.file);
      return ExitCodes.SUCCESS;
    }
  }
}
